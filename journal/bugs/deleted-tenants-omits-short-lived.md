# The manual overstated `deleted_tenants`

Found by an independent model. `export-all --since` did not list a tenant that was created and deleted within the interval, although the manual said "any that were deleted in the interval".

**Cause.** The list is the difference between the tenants at two timestamps, as every file of the export is the difference between two states.

**Fix.** The manual now says so. Listing such a tenant is not possible: the export holds both timestamps with exact snapshots, which keep no version in between. Ordinary ones would keep a day of all tenants' overwritten versions. A copy that is kept from the files was always right, and a watch of all tenants reports each creation and deletion.

**Test.** None, since the behaviour is unchanged.

**Cost.** None.
