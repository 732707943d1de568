# SE30: a replaced `lock` admitted a second process

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestDeletedLockFileAdmitsNoSecondStore` (`internal/store`)

`operator/replaced_lock_admits_second_process`: `restore` opened the store of a running node.

**Cause.** The lock belongs to the file's inode, which `tar -x` replaces.

**Fix.** The store also locks the directory. It keeps the lock file, which is all that 4f00945 takes.
