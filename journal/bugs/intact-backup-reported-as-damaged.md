# A restore failed on one transient error, or called an intact backup damaged

**Found** by an independent model, in three ways: one 503 or broken body while the manifests were read, a gateway's 404 for 2 s, and one node with an empty mount point or without `key_file`.

**Cause.** The planning was one attempt with one timeout of 10 minutes. Any node's "no such object" was final, and minio-go reports every 404 as `NoSuchKey`.

**Fix.** After the first listing, each read of the planning has its own timeout and is repeated for 5 minutes. Only a 404 with an S3 error means absence.
A node reports damage only if it can read a manifest that is new enough with its own key, and the section then fails again. Otherwise the task goes to another node.

**Rejected.** Confirming each report on the controller would move a third of the downloads there while one of three nodes lacks its mount.

**Tests.** `TestRestoreRepeatsEachReadOfItsPlan`, `TestOnlyAnS3ErrorMeansThatAnObjectIsAbsent`, `TestDamageIsConfirmedOnlyByAReaderOfTheBackup`, `TestOtherNodesRestoreForThoseWithoutTheStore`.

**Cost.** Credentials that may list but not read now fail a restore after 5 minutes, during which its status shows the error.
