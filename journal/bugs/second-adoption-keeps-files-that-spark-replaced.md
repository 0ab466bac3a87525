# A second adoption counted the files that Spark had replaced

**Found** by a tester (a model).

**How it showed.** A job overwrote an adopted folder, and `adopt` ran again. It exited with 0, and each reading counted twice.

**Cause.** A removed file was passed over with no look at whether the table had it.

**Fix.** If the table has the rows of a file that the lists call removed, the folder is refused and that file is named. It goes by the lists, so it holds after Spark has deleted the object. The command does not take the file out itself, since it may have been merged or corrected.

**What the first fix got wrong.** A tester (a model) found that it missed a replacement in another partition, and went on refusing after the old rows had been deleted. Going by the job missed a second overwrite. It now refuses all the partitions, and heeds a delete or an expiry of the file's whole span. `TestAReplacementInAnotherPartitionWaitsUntilTheOldRowsAreDeleted` shows both.

**Cost.** The operator takes the old files out. A handed-over original that the cluster has merged and deleted is not noticed, since its table is not remembered.

**Test.** `TestAFileThatSparkHasReplacedIsNotCountedBesideItsSuccessor`.
