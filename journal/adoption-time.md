# What the fixes to adoption cost in time

Release 13e2537 and commit 03bbfd85 ran in turn, three times each, with one writer and `keelson bucket` on loopback. DuckDB wrote the files. All shared three cores of a machine whose load average was about 150, so only the ratios say much.

| `keelson adopt`, in seconds | 13e2537 | With the fixes |
|---|---|---|
| 2,000 files of 100 rows | 1.85, 3.01, 3.49 | 5.95, 7.12, 7.29 |
| The same folder again | 0.19, 0.29, 0.22 | 0.22, 0.34, 0.41 |
| 5 files of a million rows, 39 MiB in all | 0.18, 0.30, 0.19 | 1.23, 1.46, 1.50 |

The release read only footers. An adoption now reads every value, compares the files and takes their checksums. That takes two to three times as long for small files, and five to eight times for large ones.
