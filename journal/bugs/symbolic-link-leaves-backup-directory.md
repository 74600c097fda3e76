# A symbolic link led a `file://` backup out of the permitted directory

**Found** by an independent model. It needs the `admin` role and write access to the mount.

**Cause.** `Config.Open` compared only the text of the path with `directory`.

**Fix.** Every file operation goes through an `os.Root` of `directory`.

**Test.** `TestSymbolicLinkLeadsNoFileURLOutOfItsDirectory`.

**Cost.** An absolute link below `directory` is refused even if it points inside. `directory` itself may be a link.
