# The engine's model test split an index update that is atomic

`TestPermittedReadsAgreeWithModel` failed once with a retry record that no sweep removed. Its saved case also failed on the earlier commit.
A trace of the garbage index showed a record of the timestamps 588 to 596, a sweep at 594, and afterwards no record for 595 and 596.

A sweep deletes a partly consumed record and writes its remainder in one batch. The test gave each write a batch of its own, and had stopped between these two, which the engine cannot.
`splitBatches` now keeps the pair together if the sweep had it in one batch. All other writes are still split, and no assertion has changed. The product was not at fault.
