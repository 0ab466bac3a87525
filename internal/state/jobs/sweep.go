package jobs

// Folder returns the prefix that is named after a cluster. The name is random, and was drawn when the
// cluster was founded, so no object under it is older than the cluster or another program's by chance.
func Folder(cluster string) string { return cluster + "/" }
