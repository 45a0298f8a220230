# Pieces over 4 GiB

A review noted that no run had used such a piece, although fp32 gives the full-size job 7.8 GB per partition. No bug was found. Every size and offset on the path has 64 bits, and only the model piece passes through protobuf's parser.

| Piece | Path | Result |
|---|---|---|
| A cache of 2.6 GB | Save, a crash with a lost disk, repair, export and `--resume-from` | The next three losses equal those of the undisturbed job. |
| Results of 4.7 GB | Save, replica, archive and export | The archive's checksum and the embeddings are correct. |
| A cache of 4.6 GB of random bytes | Upload and export, both direct and relayed, and the fetch of a recovery | The exported file has the same checksum. |
| Two real caches of 4.55 GB | Save, a crash with lost pieces, `cancel`, export and `--resume-from` | The digest after 20 steps equals that of the undisturbed job, and no cache was rebuilt. |

The last job had 2 workers, 1.5 million nodes, 15 million random edges and `--layers 4 --hidden 256 --synchronous-steps 0 --guard off`. It needed 42 GB of memory and 36 GB of disk, so it ran once and is no test.
