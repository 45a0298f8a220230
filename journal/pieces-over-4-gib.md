# Pieces over 4 GiB

A review noted that no run had used such a piece, although fp32 gives the full-size job 7.8 GB per partition. No bug was found. Every size and offset on the path has 64 bits, and only the model piece passes through protobuf's parser.

| Piece | Path | Result |
|---|---|---|
| A cache of 2.6 GB | Save, a crash with a lost disk, repair, export and `--resume-from` | The next three losses equal those of the undisturbed job. |
| Results of 4.7 GB | Save, replica, archive and export | The archive's checksum and the embeddings are correct. |
| A cache of 4.6 GB of random bytes | Upload and export, both direct and relayed, and the fetch of a recovery | The exported file has the same checksum. |

A real cache over 4 GiB needs about 50 GB on one host, so its encoding and decoding above that size were only read.
