# Where the time goes

## The questions

One machine of 32 cores cannot hold the design scale: seven writers of 8 cores, 12 compactors, 400 readers, the bucket and the load. So a cluster of separate machines is asked:

1. At 7 million points a second, 100 million files and 10,000 changes a second, how far is a window and a write from the hardware's limit, phase by phase, in calm and through each fault?
2. Are the machines computing, sending, on disk or waiting meanwhile, and why are the last ones last?
3. At what load does the cluster stop keeping up, and what gives way first?
