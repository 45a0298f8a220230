# The accuracy matrix at commit 099f62c

**Superseded** by the matrix in [reduced-defaults](reduced-defaults.md).

The output of `bench/accuracy.sh`, without its section on last steps. [accuracy.md](../docs/guide/accuracy.md) explains the columns and the misses. Axes, ablations and combinations have hidden 32 unless they name another. Most synchronous runs are from ee1ffc8, whose policy differs in stale steps only.

## defaults

| Graph | Settings | Seeds | Synchronous | Gap: mean, worst | Guarded gap: mean, worst | Fresh steps | Miss |
| --- | --- | --- | --- | --- | --- | --- | --- |
| critical-bridges | none | 3 | 99.5 to 99.6 | +0.0, -0.0 | +0.0, -0.0 | 0% |  |
| hub-citations | none | 3 | 27.5 to 28.9 | +0.5, +0.4 | +0.1, +0.0 | 32% |  |
| river-network | none | 3 | 67.7 to 68.7 | +0.8, -0.1 | +0.4, -0.1 | 28% |  |
| purchases | none | 3 | 88.1 to 88.8 | -0.2, -0.3 | -0.2, -0.3 | 0% |  |
| payments | none | 3 | 89.2 to 89.5 | +0.2, -0.2 | +0.2, -0.2 | 4% |  |
| heat-mesh | none | 3 | 84.9 to 88.9 | +1.8, -0.2 | +0.6, -0.7 | 80% |  |
| org-chart | none | 3 | 100.0 to 100.0 | +0.0, +0.0 | +0.0, +0.0 | 10% |  |
| relay-ring | none | 3 | 89.1 to 89.5 | +0.0, -0.3 | +0.0, -0.3 | 54% |  |
| keyword-links | none | 10 | 55.2 to 58.9 | -0.2, -1.2 | +0.2, -1.1 | 10% |  |
| supply-tiers | none | 3 | 86.8 to 88.6 | +1.1, +0.4 | +0.7, +0.4 | 84% |  |
| voter-blocks | none | 3 | 41.0 to 41.5 | +0.2, +0.0 | +0.0, -0.1 | 31% |  |
| airport-spokes | none | 3 | 87.0 to 87.6 | +0.6, +0.1 | +0.4, +0.0 | 34% |  |
| far-signal | none | 3 | 66.9 to 68.1 | +0.0, -0.4 | +0.1, -0.4 | 57% |  |
| far-signal-half | none | 3 | 67.7 to 68.6 | +0.7, +0.6 | +0.7, +0.7 | 47% |  |
| highcut-small | none | 3 | 72.6 to 74.0 | +0.2, +0.0 | +0.2, +0.0 | 0% |  |
| road-small | none | 3 | 88.0 to 90.0 | +0.6, +0.0 | +0.6, +0.0 | 0% |  |
| road-scattered | none | 3 | 70.3 to 71.5 | +8.6, +7.9 | +8.6, +7.9 | 10% |  |
| highcut | none | 3 | 89.6 to 90.4 | -0.3, -0.5 | -0.2, -0.5 | 6% |  |
| road | none | 3 | 98.1 to 98.3 | -0.0, -0.1 | -0.0, -0.1 | 0% |  |
| cora | none | 10 | 59.2 to 79.2 | +0.4, -2.3 | +0.5, -1.0 | 12% |  |
| minesweeper | none | 3 | 85.7 to 86.2 | +0.2, -0.2 | +0.2, +0.0 | 10% |  |
| tolokers | none | 3 | 79.6 to 80.5 | +0.1, -0.5 | -0.1, -0.6 | 21% |  |
| chameleon-regression | none | 10 | 48.5 to 61.8 | +1.2, -6.3 | +0.5, -1.2 | 17% |  |
| amazon-computers | none | 10 | 41.4 to 90.8 | +6.5, +0.0 | +0.1, -0.9 | 49% |  |
| road-sensor-1m | dropout 0.1, 64 partitions | 3 | 94.2 to 94.4 | -0.1, -0.1 | -0.0, -0.1 | 0% |  |
| road-sensor-wide | hidden 256, dropout 0.1, 16 partitions | 3 | 61.9 to 62.3 | +0.3, +0.0 | +0.2, -0.1 | 0% |  |

## axes

| Graph | Settings | Seeds | Synchronous | Gap: mean, worst | Guarded gap: mean, worst | Fresh steps | Miss |
| --- | --- | --- | --- | --- | --- | --- | --- |
| far-signal | none | 10 | 68.3 to 70.4 | +0.7, -1.4 | +0.6, -1.8 | 62% |  |
| critical-bridges | none | 3 | 99.4 to 99.6 | +0.1, +0.0 | +0.1, +0.0 | 0% |  |
| river-network | none | 3 | 70.4 to 71.8 | +0.4, -0.3 | +0.2, -0.3 | 11% |  |
| purchases | none | 3 | 86.8 to 87.3 | +0.1, -0.1 | +0.1, -0.1 | 0% |  |
| highcut-small | none | 3 | 76.7 to 77.8 | -0.3, -0.6 | -0.2, -0.6 | 0% |  |
| road-small | none | 3 | 94.1 to 95.0 | +0.2, +0.1 | +0.3, +0.2 | 0% |  |
| far-signal | staleness 1 | 10 | 68.3 to 70.4 | -0.1, -1.2 | -0.2, -1.4 | 100% |  |
| critical-bridges | staleness 1 | 3 | 99.4 to 99.6 | +0.0, -0.1 | +0.0, -0.1 | 100% |  |
| river-network | staleness 1 | 3 | 70.4 to 71.8 | +0.2, -0.2 | -0.0, -0.3 | 100% |  |
| purchases | staleness 1 | 3 | 86.8 to 87.3 | +0.2, -0.1 | +0.2, -0.0 | 100% |  |
| highcut-small | staleness 1 | 3 | 76.7 to 77.8 | +0.4, +0.3 | +0.4, +0.4 | 100% |  |
| road-small | staleness 1 | 3 | 94.1 to 95.0 | +0.1, -0.1 | +0.1, -0.1 | 100% |  |
| far-signal | staleness 4 | 10 | 68.3 to 70.4 | +0.7, -0.8 | +0.6, -1.2 | 73% |  |
| critical-bridges | staleness 4 | 3 | 99.4 to 99.6 | +0.1, +0.0 | +0.1, +0.0 | 0% |  |
| river-network | staleness 4 | 3 | 70.4 to 71.8 | +0.6, +0.3 | +0.5, +0.0 | 25% |  |
| purchases | staleness 4 | 3 | 86.8 to 87.3 | +0.1, -0.3 | +0.1, -0.3 | 3% |  |
| highcut-small | staleness 4 | 3 | 76.7 to 77.8 | -0.1, -0.3 | -0.0, -0.3 | 0% |  |
| road-small | staleness 4 | 3 | 94.1 to 95.0 | +0.2, +0.1 | +0.3, +0.1 | 0% |  |
| far-signal | staleness 5 | 3 | 69.0 to 70.4 | +0.6, -0.1 | +0.4, -0.2 | 72% |  |
| critical-bridges | staleness 5 | 3 | 99.4 to 99.6 | +0.1, -0.1 | +0.1, -0.1 | 0% |  |
| river-network | staleness 5 | 3 | 70.4 to 71.8 | +0.3, -0.1 | +0.1, -0.5 | 8% |  |
| purchases | staleness 5 | 3 | 86.8 to 87.3 | +0.4, +0.2 | +0.4, +0.3 | 3% |  |
| highcut-small | staleness 5 | 3 | 76.7 to 77.8 | +0.4, +0.1 | +0.5, +0.1 | 9% |  |
| road-small | staleness 5 | 3 | 94.1 to 95.0 | +0.4, +0.3 | +0.4, +0.3 | 0% |  |
| far-signal | staleness 6 | 3 | 69.0 to 70.4 | +0.5, -0.3 | +0.3, -0.7 | 62% |  |
| critical-bridges | staleness 6 | 3 | 99.4 to 99.6 | +0.1, -0.1 | +0.1, -0.1 | 0% |  |
| river-network | staleness 6 | 3 | 70.4 to 71.8 | +0.4, -0.2 | +0.2, -0.2 | 18% |  |
| purchases | staleness 6 | 3 | 86.8 to 87.3 | +0.2, +0.1 | +0.2, +0.2 | 0% |  |
| highcut-small | staleness 6 | 3 | 76.7 to 77.8 | -0.4, -0.7 | -0.3, -0.7 | 0% |  |
| road-small | staleness 6 | 3 | 94.1 to 95.0 | +0.3, +0.3 | +0.4, +0.3 | 0% |  |
| far-signal | staleness 7 | 10 | 68.3 to 70.4 | +0.7, -0.8 | +0.6, -1.2 | 65% |  |
| critical-bridges | staleness 7 | 3 | 99.4 to 99.6 | +0.1, -0.1 | +0.0, -0.1 | 0% |  |
| river-network | staleness 7 | 3 | 70.4 to 71.8 | +0.7, +0.2 | +0.6, +0.2 | 11% |  |
| purchases | staleness 7 | 3 | 86.8 to 87.3 | +0.1, +0.0 | +0.1, +0.0 | 0% |  |
| highcut-small | staleness 7 | 3 | 76.7 to 77.8 | -0.3, -0.6 | -0.3, -0.6 | 0% |  |
| road-small | staleness 7 | 3 | 94.1 to 95.0 | +0.4, +0.3 | +0.4, +0.3 | 0% |  |
| far-signal | staleness 11 | 10 | 68.3 to 70.4 | +0.7, -0.7 | +0.5, -1.1 | 54% |  |
| critical-bridges | staleness 11 | 3 | 99.4 to 99.6 | +0.1, -0.1 | +0.1, -0.1 | 0% |  |
| river-network | staleness 11 | 3 | 70.4 to 71.8 | +0.1, -0.5 | -0.1, -0.6 | 10% |  |
| purchases | staleness 11 | 3 | 86.8 to 87.3 | +0.1, -0.5 | +0.2, -0.5 | 0% |  |
| highcut-small | staleness 11 | 10 | 76.5 to 78.2 | +0.2, -1.0 | +0.2, -1.0 | 0% |  |
| road-small | staleness 11 | 3 | 94.1 to 95.0 | +0.2, -0.0 | +0.2, -0.0 | 0% |  |
| far-signal | staleness 15 | 10 | 68.3 to 70.4 | +0.7, -0.8 | +0.6, -1.1 | 49% |  |
| critical-bridges | staleness 15 | 3 | 99.4 to 99.6 | +0.0, -0.0 | +0.0, -0.0 | 7% |  |
| river-network | staleness 15 | 3 | 70.4 to 71.8 | +0.1, -0.6 | -0.1, -0.5 | 11% |  |
| purchases | staleness 15 | 3 | 86.8 to 87.3 | +0.1, -0.1 | +0.1, -0.1 | 18% |  |
| highcut-small | staleness 15 | 3 | 76.7 to 77.8 | -0.3, -0.8 | -0.3, -0.8 | 0% |  |
| road-small | staleness 15 | 3 | 94.1 to 95.0 | +0.3, +0.1 | +0.3, +0.2 | 0% |  |
| far-signal | staleness 20 | 10 | 68.3 to 70.4 | +0.8, -1.0 | +0.7, -1.4 | 52% |  |
| critical-bridges | staleness 20 | 3 | 99.4 to 99.6 | +0.1, -0.1 | +0.1, -0.1 | 12% |  |
| river-network | staleness 20 | 3 | 70.4 to 71.8 | +0.7, +0.3 | +0.5, +0.4 | 6% |  |
| purchases | staleness 20 | 3 | 86.8 to 87.3 | -0.3, -0.8 | -0.3, -0.8 | 28% |  |
| highcut-small | staleness 20 | 10 | 76.5 to 78.2 | -0.0, -1.2 | -0.0, -1.2 | 9% |  |
| road-small | staleness 20 | 3 | 94.1 to 95.0 | +0.2, +0.0 | +0.2, +0.0 | 14% |  |
| far-signal | dropout 0.2 | 3 | 70.5 to 71.5 | +1.2, +0.6 | +0.8, +0.2 | 81% |  |
| critical-bridges | dropout 0.2 | 3 | 99.3 to 99.6 | +0.1, -0.1 | +0.0, -0.0 | 70% |  |
| river-network | dropout 0.2 | 3 | 71.7 to 72.5 | +0.7, +0.4 | +0.9, +0.5 | 0% |  |
| purchases | dropout 0.2 | 3 | 89.3 to 89.9 | -0.0, -0.1 | -0.0, -0.2 | 49% |  |
| highcut-small | dropout 0.2 | 3 | 87.4 to 88.0 | -0.3, -0.6 | -0.5, -0.6 | 42% |  |
| road-small | dropout 0.2 | 3 | 98.8 to 98.9 | -0.0, -0.1 | -0.1, -0.1 | 0% |  |
| far-signal | dropout 0.5 | 3 | 65.5 to 66.4 | +0.3, +0.2 | +0.2, +0.0 | 91% |  |
| critical-bridges | dropout 0.5 | 3 | 97.1 to 97.3 | +0.2, -0.1 | +0.2, -0.1 | 89% |  |
| river-network | dropout 0.5 | 3 | 71.5 to 72.3 | +0.2, +0.0 | +0.1, -0.3 | 89% |  |
| purchases | dropout 0.5 | 3 | 89.3 to 89.5 | +0.3, +0.1 | +0.2, +0.1 | 92% |  |
| highcut-small | dropout 0.5 | 3 | 86.8 to 88.1 | +0.3, +0.1 | +0.0, -0.1 | 92% |  |
| road-small | dropout 0.5 | 3 | 97.6 to 97.8 | -0.1, -0.1 | -0.1, -0.1 | 8% |  |
| far-signal | learning_rate 0.003 | 3 | 69.9 to 70.5 | +0.4, -0.3 | +0.4, -0.3 | 38% |  |
| critical-bridges | learning_rate 0.003 | 3 | 98.4 to 98.9 | -0.0, -0.1 | -0.0, -0.1 | 0% |  |
| river-network | learning_rate 0.003 | 3 | 71.5 to 72.2 | -0.1, -0.3 | -0.1, -0.2 | 0% |  |
| purchases | learning_rate 0.003 | 3 | 87.4 to 87.7 | -0.1, -0.4 | -0.1, -0.4 | 0% |  |
| highcut-small | learning_rate 0.003 | 3 | 76.1 to 76.7 | -0.1, -0.9 | -0.1, -0.9 | 0% |  |
| road-small | learning_rate 0.003 | 3 | 90.3 to 91.2 | -0.1, -0.4 | -0.1, -0.3 | 0% |  |
| far-signal | learning_rate 0.03 | 10 | 67.7 to 70.1 | +0.3, -0.6 | +0.0, -1.1 | 81% |  |
| critical-bridges | learning_rate 0.03 | 3 | 99.8 to 99.9 | -0.0, -0.0 | -0.0, -0.0 | 9% |  |
| river-network | learning_rate 0.03 | 10 | 66.8 to 71.8 | +0.6, -1.2 | +0.2, -1.3 | 45% |  |
| purchases | learning_rate 0.03 | 3 | 87.0 to 87.7 | -0.2, -0.4 | -0.2, -0.3 | 8% |  |
| highcut-small | learning_rate 0.03 | 3 | 76.8 to 77.3 | +0.6, -0.1 | +0.8, +0.1 | 12% |  |
| road-small | learning_rate 0.03 | 3 | 95.9 to 96.0 | -0.2, -0.6 | -0.2, -0.5 | 0% |  |
| far-signal | layers 2 | 3 | 12.2 to 13.4 | +0.2, +0.0 | +0.3, +0.1 | 0% |  |
| critical-bridges | layers 2 | 10 | 55.1 to 57.4 | +0.2, -0.4 | +0.2, -0.5 | 0% |  |
| river-network | layers 2 | 3 | 71.2 to 72.1 | +0.0, -0.3 | +0.0, -0.3 | 0% |  |
| purchases | layers 2 | 3 | 64.1 to 65.5 | +0.4, -0.8 | +0.4, -0.8 | 0% |  |
| highcut-small | layers 2 | 3 | 59.9 to 61.3 | -0.1, -0.6 | -0.1, -0.6 | 0% |  |
| road-small | layers 2 | 3 | 84.8 to 85.2 | -0.2, -0.5 | -0.2, -0.5 | 0% |  |
| far-signal | layers 4 | 3 | 69.0 to 69.5 | +0.7, +0.1 | +0.4, +0.0 | 78% |  |
| critical-bridges | layers 4 | 3 | 99.6 to 99.7 | +0.0, -0.0 | +0.0, -0.0 | 10% |  |
| river-network | layers 4 | 3 | 69.2 to 70.1 | +0.5, +0.2 | +0.1, -0.2 | 18% |  |
| purchases | layers 4 | 3 | 86.8 to 87.4 | +0.6, +0.1 | +0.7, +0.1 | 26% |  |
| highcut-small | layers 4 | 10 | 57.4 to 84.1 | +2.0, -1.5 | -0.4, -2.4 | 44% |  |
| road-small | layers 4 | 3 | 95.5 to 95.9 | -0.0, -0.3 | +0.0, -0.3 | 4% |  |
| far-signal | steps 150 | 3 | 70.9 to 71.5 | +0.6, +0.3 | +0.5, -0.0 | 54% |  |
| critical-bridges | steps 150 | 3 | 98.5 to 98.8 | -0.2, -0.3 | -0.2, -0.3 | 1% |  |
| river-network | steps 150 | 3 | 72.3 to 72.8 | +0.1, -0.1 | +0.0, -0.1 | 1% |  |
| purchases | steps 150 | 3 | 87.2 to 87.6 | +0.4, +0.0 | +0.4, +0.0 | 1% |  |
| highcut-small | steps 150 | 3 | 77.6 to 78.8 | -0.0, -0.7 | -0.2, -0.8 | 1% |  |
| road-small | steps 150 | 3 | 80.0 to 83.6 | +1.2, -0.2 | +1.2, -0.2 | 1% |  |
| far-signal | steps 150, dropout 0.5 | 3 | 67.7 to 69.2 | +0.4, -0.3 | +0.0, -0.6 | 84% |  |
| critical-bridges | steps 150, dropout 0.5 | 3 | 95.0 to 95.4 | -0.2, -0.2 | -0.0, -0.2 | 79% |  |
| river-network | steps 150, dropout 0.5 | 3 | 71.3 to 72.1 | -0.1, -0.3 | -0.0, -0.2 | 80% |  |
| purchases | steps 150, dropout 0.5 | 3 | 89.2 to 89.9 | +0.0, -0.2 | -0.0, -0.1 | 87% |  |
| highcut-small | steps 150, dropout 0.5 | 3 | 83.2 to 84.4 | -0.1, -0.3 | -0.0, -0.1 | 86% |  |
| road-small | steps 150, dropout 0.5 | 3 | 93.9 to 95.1 | -0.0, -0.1 | +0.0, -0.0 | 22% |  |
| far-signal | staleness 5, dropout 0.1 | 3 | 70.7 to 71.0 | +0.6, +0.6 | +0.5, +0.4 | 81% |  |
| critical-bridges | staleness 5, dropout 0.1 | 3 | 99.7 to 99.9 | +0.0, -0.0 | -0.0, -0.1 | 60% |  |
| river-network | staleness 5, dropout 0.1 | 3 | 71.6 to 72.5 | +0.4, +0.1 | +0.1, -0.2 | 0% |  |
| purchases | staleness 5, dropout 0.1 | 3 | 88.5 to 89.6 | -0.0, -0.2 | -0.2, -0.4 | 62% |  |
| highcut-small | staleness 5, dropout 0.1 | 3 | 85.8 to 86.4 | -0.1, -0.2 | -0.2, -0.3 | 15% |  |
| road-small | staleness 5, dropout 0.1 | 3 | 98.7 to 98.9 | +0.0, -0.1 | +0.0, -0.1 | 0% |  |
| far-signal | precision int8 | 3 | 69.0 to 70.4 | +0.2, -0.3 | +0.1, -0.7 | 62% |  |
| critical-bridges | precision int8 | 3 | 99.4 to 99.6 | +0.1, +0.0 | +0.1, +0.0 | 0% |  |
| river-network | precision int8 | 3 | 70.4 to 71.8 | +0.3, +0.1 | +0.1, -0.2 | 17% |  |
| purchases | precision int8 | 3 | 86.8 to 87.3 | +0.3, +0.1 | +0.3, +0.1 | 0% |  |
| highcut-small | precision int8 | 3 | 76.7 to 77.8 | +0.1, -0.2 | +0.2, -0.2 | 0% |  |
| road-small | precision int8 | 3 | 94.1 to 95.0 | +0.3, +0.0 | +0.3, +0.1 | 0% |  |
| far-signal | optimizer whitened | 3 | 71.9 to 72.6 | +0.0, -0.3 | -0.0, -0.2 | 90% |  |
| critical-bridges | optimizer whitened | 3 | 99.5 to 99.6 | +0.0, -0.1 | +0.0, -0.1 | 1% |  |
| river-network | optimizer whitened | 3 | 72.3 to 72.8 | +0.2, +0.1 | +0.2, +0.0 | 1% |  |
| purchases | optimizer whitened | 3 | 90.2 to 90.9 | -0.2, -0.3 | -0.2, -0.3 | 66% |  |
| highcut-small | optimizer whitened | 3 | 89.3 to 89.4 | +0.2, +0.0 | +0.2, +0.0 | 59% |  |
| road-small | optimizer whitened | 3 | 96.6 to 96.7 | -0.7, -1.1 | -0.7, -1.1 | 0% | **run** |
| far-signal | optimizer whitened, steps 150 | 3 | 70.2 to 71.1 | -0.1, -0.5 | -0.2, -0.7 | 84% |  |
| critical-bridges | optimizer whitened, steps 150 | 3 | 99.4 to 99.6 | +0.0, -0.2 | +0.0, -0.2 | 1% |  |
| river-network | optimizer whitened, steps 150 | 3 | 70.6 to 72.0 | +0.1, -0.7 | +0.0, -0.2 | 1% |  |
| purchases | optimizer whitened, steps 150 | 3 | 88.9 to 89.1 | +0.4, +0.4 | +0.4, +0.3 | 43% |  |
| highcut-small | optimizer whitened, steps 150 | 3 | 88.6 to 89.3 | +0.2, +0.0 | +0.2, +0.0 | 58% |  |
| road-small | optimizer whitened, steps 150 | 3 | 96.5 to 96.6 | -0.8, -1.3 | -0.8, -1.3 | 1% | **run** |
| far-signal | 4 partitions | 10 | 68.3 to 70.4 | +0.7, -1.4 | +0.6, -1.8 | 62% |  |
| critical-bridges | 4 partitions | 3 | 99.4 to 99.6 | -0.0, -0.1 | -0.0, -0.1 | 0% |  |
| river-network | 4 partitions | 3 | 70.4 to 71.8 | +0.3, -0.2 | +0.1, -0.1 | 0% |  |
| purchases | 4 partitions | 3 | 86.8 to 87.3 | +0.1, -0.4 | +0.2, -0.4 | 0% |  |
| highcut-small | 4 partitions | 3 | 76.7 to 77.8 | +0.5, +0.1 | +0.6, +0.2 | 0% |  |
| road-small | 4 partitions | 3 | 94.1 to 95.0 | +0.2, +0.1 | +0.2, +0.2 | 0% |  |
| far-signal | 64 partitions | 10 | 68.3 to 70.4 | +0.8, -0.9 | +0.7, -1.2 | 43% |  |
| critical-bridges | 64 partitions | 3 | 99.4 to 99.6 | +0.1, -0.0 | +0.1, -0.0 | 0% |  |
| river-network | 64 partitions | 3 | 70.4 to 71.8 | -0.0, -0.6 | -0.2, -0.6 | 7% |  |
| purchases | 64 partitions | 3 | 86.8 to 87.3 | -0.2, -0.4 | -0.2, -0.4 | 0% |  |
| highcut-small | 64 partitions | 3 | 76.7 to 77.8 | +1.3, +1.0 | +1.3, +1.1 | 14% |  |
| road-small | 64 partitions | 3 | 94.1 to 95.0 | +0.2, +0.1 | +0.3, +0.1 | 0% |  |
| far-signal | learning_rate 0.003, 1 partitions | 3 | 69.9 to 70.5 | +0.2, -0.1 | +0.3, -0.1 | 100% |  |
| critical-bridges | learning_rate 0.003, 1 partitions | 3 | 98.4 to 98.9 | +0.1, -0.1 | +0.1, -0.1 | 100% |  |
| river-network | learning_rate 0.003, 1 partitions | 3 | 71.5 to 72.2 | +0.3, -0.1 | +0.3, -0.0 | 100% |  |
| purchases | learning_rate 0.003, 1 partitions | 3 | 87.4 to 87.7 | -0.2, -0.5 | -0.2, -0.5 | 100% |  |
| highcut-small | learning_rate 0.003, 1 partitions | 3 | 76.1 to 76.7 | +0.1, -0.5 | +0.1, -0.5 | 100% |  |
| road-small | learning_rate 0.003, 1 partitions | 3 | 90.3 to 91.2 | -0.3, -0.5 | -0.2, -0.5 | 100% |  |
| far-signal | quorum 0.7, 16 partitions | 10 | 68.3 to 70.4 | +0.7, -1.1 | +0.6, -1.4 | 30% |  |
| far-signal | dropout 0.1, quorum 0.7, 64 partitions | 3 | 70.7 to 71.0 | +0.5, +0.5 | +0.4, +0.4 | 70% |  |
| far-signal | staleness 4, 16 partitions, 1 moves to 10 | 3 | 69.0 to 70.4 | +0.2, -0.4 | +0.0, -0.5 | 45% |  |
| far-signal | dropout 0.1, 16 partitions, 10 moves to 16 | 3 | 70.7 to 71.0 | +0.8, +0.5 | +0.7, +0.5 | 66% |  |
| critical-bridges | quorum 0.7, 16 partitions | 3 | 99.4 to 99.6 | +0.1, +0.0 | +0.1, +0.0 | 0% |  |
| critical-bridges | dropout 0.1, quorum 0.7, 64 partitions | 3 | 99.7 to 99.9 | +0.0, -0.1 | -0.0, -0.1 | 53% |  |
| critical-bridges | staleness 4, 16 partitions, 1 moves to 10 | 3 | 99.4 to 99.6 | +0.0, -0.0 | +0.0, -0.0 | 0% |  |
| critical-bridges | dropout 0.1, 16 partitions, 10 moves to 16 | 3 | 99.7 to 99.9 | +0.1, -0.0 | +0.0, -0.0 | 42% |  |
| river-network | quorum 0.7, 16 partitions | 3 | 70.4 to 71.8 | +0.3, +0.0 | +0.1, -0.3 | 10% |  |
| river-network | dropout 0.1, quorum 0.7, 64 partitions | 3 | 71.6 to 72.5 | +0.3, +0.2 | +0.0, -0.1 | 0% |  |
| river-network | staleness 4, 16 partitions, 1 moves to 10 | 3 | 70.4 to 71.8 | -0.0, -0.1 | -0.2, -0.5 | 9% |  |
| river-network | dropout 0.1, 16 partitions, 10 moves to 16 | 3 | 71.6 to 72.5 | +0.2, -0.1 | -0.1, -0.3 | 10% |  |
| purchases | quorum 0.7, 16 partitions | 3 | 86.8 to 87.3 | +0.4, +0.1 | +0.4, +0.1 | 3% |  |
| purchases | dropout 0.1, quorum 0.7, 64 partitions | 3 | 88.5 to 89.6 | +0.0, -0.3 | -0.1, -0.4 | 0% |  |
| purchases | staleness 4, 16 partitions, 1 moves to 10 | 3 | 86.8 to 87.3 | -0.2, -0.4 | -0.2, -0.4 | 0% |  |
| purchases | dropout 0.1, 16 partitions, 10 moves to 16 | 3 | 88.5 to 89.6 | -0.1, -0.4 | -0.3, -0.5 | 10% |  |
| highcut-small | quorum 0.7, 16 partitions | 3 | 76.7 to 77.8 | +0.3, +0.3 | +0.4, +0.3 | 0% |  |
| highcut-small | dropout 0.1, quorum 0.7, 64 partitions | 3 | 85.8 to 86.4 | -0.4, -0.5 | -0.4, -0.7 | 48% |  |
| highcut-small | staleness 4, 16 partitions, 1 moves to 10 | 3 | 76.7 to 77.8 | -0.0, -0.3 | -0.0, -0.3 | 0% |  |
| highcut-small | dropout 0.1, 16 partitions, 10 moves to 16 | 3 | 85.8 to 86.4 | +0.0, -0.2 | -0.0, -0.2 | 57% |  |
| road-small | quorum 0.7, 16 partitions | 3 | 94.1 to 95.0 | +0.1, +0.0 | +0.1, +0.0 | 0% |  |
| road-small | dropout 0.1, quorum 0.7, 64 partitions | 3 | 98.7 to 98.9 | -0.1, -0.2 | -0.1, -0.2 | 0% |  |
| road-small | staleness 4, 16 partitions, 1 moves to 10 | 3 | 94.1 to 95.0 | +0.3, +0.1 | +0.3, +0.1 | 0% |  |
| road-small | dropout 0.1, 16 partitions, 10 moves to 16 | 3 | 98.7 to 98.9 | +0.0, -0.1 | -0.0, -0.1 | 10% |  |
| far-signal | 256 partitions | 10 | 68.3 to 70.4 | +0.8, -0.8 | +0.7, -1.1 | 46% |  |
| critical-bridges | 256 partitions | 3 | 99.4 to 99.6 | +0.1, -0.0 | +0.1, -0.0 | 3% |  |
| river-network | 256 partitions | 3 | 70.4 to 71.8 | -0.1, -0.5 | -0.2, -0.4 | 9% |  |
| purchases | 256 partitions | 3 | 86.8 to 87.3 | -0.0, -0.8 | +0.0, -0.8 | 0% |  |
| highcut-small | 256 partitions | 3 | 76.7 to 77.8 | +1.2, +1.0 | +1.2, +1.0 | 9% |  |
| road-small | 256 partitions | 3 | 94.1 to 95.0 | +0.2, +0.0 | +0.3, +0.1 | 0% |  |
| far-signal | hidden 256 | 3 | 68.8 to 68.9 | +0.5, +0.1 | +0.4, +0.1 | 24% |  |
| critical-bridges | hidden 256 | 3 | 99.2 to 99.4 | -0.0, -0.2 | -0.0, -0.2 | 0% |  |
| river-network | hidden 256 | 3 | 66.1 to 66.3 | +0.2, +0.0 | +0.1, -0.0 | 20% |  |
| purchases | hidden 256 | 3 | 88.8 to 89.1 | +0.1, -0.1 | +0.1, -0.1 | 10% |  |
| road-small | hidden 256 | 3 | 72.9 to 74.2 | +1.6, +1.3 | +1.6, +1.3 | 0% |  |
| far-signal | steps 2000 | 10 | 65.4 to 68.0 | +0.1, -1.6 | +0.1, -2.0 | 90% |  |
| critical-bridges | steps 2000 | 3 | 99.6 to 99.7 | +0.0, -0.0 | +0.0, -0.0 | 0% |  |
| river-network | steps 2000 | 3 | 65.6 to 67.1 | +0.4, +0.3 | -0.1, -0.3 | 40% |  |
| purchases | steps 2000 | 3 | 86.5 to 87.2 | +0.1, -0.1 | +0.1, -0.1 | 6% |  |
| highcut-small | steps 2000 | 3 | 76.2 to 77.7 | -0.5, -0.8 | -0.4, -0.8 | 0% |  |
| road-small | steps 2000 | 3 | 94.7 to 95.7 | +0.2, -0.0 | +0.2, -0.0 | 0% |  |

## ablations

| Graph | Settings | Seeds | Synchronous | Gap: mean, worst | Guarded gap: mean, worst | Fresh steps | Miss |
| --- | --- | --- | --- | --- | --- | --- | --- |
| far-signal | guard off | 3 | 69.0 to 70.4 | -0.2, -1.7 | -0.4, -2.1 | 0% |  |
| far-signal-half | guard off | 3 | 69.8 to 70.3 | +0.1, -0.2 | +0.0, -0.3 | 0% |  |
| river-network | guard off | 3 | 70.4 to 71.8 | +0.6, -0.1 | +0.4, -0.0 | 0% |  |
| purchases | guard off | 3 | 86.8 to 87.3 | +0.1, -0.1 | +0.1, -0.1 | 0% |  |
| far-signal | guard off, correction off | 3 | 69.0 to 70.4 | -21.1, -41.1 | -21.3, -41.2 | 0% |  |
| far-signal-half | guard off, correction off | 3 | 69.8 to 70.3 | -6.3, -8.0 | -6.4, -8.1 | 0% |  |
| river-network | guard off, correction off | 3 | 70.4 to 71.8 | +1.4, +1.1 | +1.2, +0.9 | 0% |  |
| purchases | guard off, correction off | 3 | 86.8 to 87.3 | +0.6, +0.4 | +0.6, +0.4 | 0% |  |
| far-signal | guard off, correction off, steps 150 | 3 | 70.9 to 71.5 | -26.5, -33.5 | -26.6, -33.5 | 1% |  |
| far-signal-half | guard off, correction off, steps 150 | 3 | 71.7 to 72.1 | -18.3, -19.9 | -18.4, -20.0 | 1% |  |
| river-network | guard off, correction off, steps 150 | 3 | 72.3 to 72.8 | -19.3, -26.9 | -19.3, -26.9 | 1% |  |
| purchases | guard off, correction off, steps 150 | 3 | 87.2 to 87.6 | -8.5, -11.5 | -8.5, -11.5 | 1% |  |
| far-signal | guard off, layers 4 | 3 | 69.0 to 69.5 | -11.1, -25.8 | -11.3, -26.1 | 0% |  |
| far-signal-half | guard off, layers 4 | 3 | 66.3 to 69.8 | -0.2, -1.6 | -1.4, -2.3 | 0% |  |
| river-network | guard off, layers 4 | 3 | 69.2 to 70.1 | +0.8, +0.5 | +0.4, -0.3 | 0% |  |
| purchases | guard off, layers 4 | 3 | 86.8 to 87.4 | +0.8, +0.4 | +0.9, +0.4 | 0% |  |
| far-signal | guard off, precision fp32 | 3 | 69.0 to 70.4 | +0.6, -0.6 | +0.5, -1.0 | 0% |  |
| far-signal-half | guard off, precision fp32 | 3 | 69.8 to 70.3 | +0.1, -0.0 | +0.0, -0.1 | 0% |  |
| river-network | guard off, precision fp32 | 3 | 70.4 to 71.8 | +0.8, -0.5 | +0.6, -0.5 | 0% |  |
| purchases | guard off, precision fp32 | 3 | 86.8 to 87.3 | -0.3, -0.6 | -0.3, -0.5 | 0% |  |
| far-signal | guard off, wire_bits 32 | 3 | 69.0 to 70.4 | +0.3, -0.4 | +0.1, -0.7 | 0% |  |
| far-signal-half | guard off, wire_bits 32 | 3 | 69.8 to 70.3 | -0.2, -0.4 | -0.3, -0.5 | 0% |  |
| river-network | guard off, wire_bits 32 | 3 | 70.4 to 71.8 | +0.6, -0.2 | +0.4, -0.1 | 0% |  |
| purchases | guard off, wire_bits 32 | 3 | 86.8 to 87.3 | -0.1, -0.5 | -0.1, -0.5 | 0% |  |

## combinations

| Graph | Settings | Seeds | Synchronous | Gap: mean, worst | Guarded gap: mean, worst | Fresh steps | Miss |
| --- | --- | --- | --- | --- | --- | --- | --- |
| critical-bridges | hidden 256, layers 3, dropout 0.5, learning_rate 0.003, steps 150, staleness 8, 16 partitions | 3 | 99.1 to 99.4 | -0.1, -0.2 | -0.0, -0.1 | 92% |  |
| hub-citations | hidden 128, layers 3, dropout 0, learning_rate 0.003, steps 250, staleness 8, 8 partitions | 3 | 29.7 to 30.3 | -0.2, -0.5 | -0.2, -0.4 | 0% |  |
| river-network | hidden 128, layers 3, dropout 0.1, learning_rate 0.03, steps 250, staleness 20, 32 partitions | 10 | 66.6 to 70.5 | -1.7, -3.0 | +0.1, -0.8 | 17% | **mean** |
| purchases | layers 2, dropout 0.2, learning_rate 0.003, steps 150, staleness 20, 16 partitions | 3 | 72.2 to 73.1 | +0.0, -0.1 | +0.0, -0.1 | 1% |  |
| payments | layers 4, dropout 0.1, learning_rate 0.003, steps 250, staleness 8, 8 partitions | 10 | 90.2 to 93.4 | -0.3, -1.1 | -0.3, -1.0 | 0% |  |
| heat-mesh | layers 4, dropout 0.2, learning_rate 0.03, steps 800, staleness 20, 4 partitions | 3 | 83.5 to 91.7 | +0.3, -0.8 | +0.2, -0.7 | 93% |  |
| org-chart | layers 2, dropout 0.2, learning_rate 0.03, steps 150, staleness 8, 16 partitions | 10 | 67.2 to 98.5 | +0.5, -4.8 | +0.6, -4.6 | 26% |  |
| relay-ring | hidden 256, layers 2, dropout 0, learning_rate 0.01, steps 250, staleness 8, 8 partitions | 3 | 90.2 to 90.7 | -0.3, -0.4 | -0.0, -0.1 | 19% |  |
| keyword-links | hidden 128, layers 2, dropout 0.2, learning_rate 0.003, steps 250, staleness 20, 4 partitions | 3 | 56.5 to 57.6 | -0.1, -0.6 | -0.0, -0.6 | 0% |  |
| supply-tiers | hidden 64, layers 4, dropout 0.3, learning_rate 0.03, steps 250, staleness 20, 32 partitions | 10 | 78.0 to 94.6 | +6.0, -1.1 | -0.0, -4.4 | 95% |  |
| voter-blocks | hidden 256, layers 2, dropout 0.3, learning_rate 0.03, steps 150, staleness 8, 8 partitions | 10 | 42.2 to 45.1 | -0.3, -2.1 | -0.5, -1.6 | 46% |  |
| airport-spokes | hidden 64, layers 2, dropout 0.5, learning_rate 0.003, steps 800, staleness 8, 32 partitions | 3 | 89.8 to 90.1 | +0.1, +0.1 | +0.1, +0.0 | 94% |  |
| far-signal | hidden 64, layers 3, dropout 0.3, learning_rate 0.01, steps 400, staleness 20, 16 partitions | 3 | 69.1 to 69.7 | +1.6, +1.3 | +1.6, +1.1 | 79% |  |
| far-signal-half | hidden 64, layers 3, dropout 0, learning_rate 0.003, steps 150, staleness 20, 4 partitions | 3 | 70.1 to 71.1 | -0.0, -0.4 | -0.1, -0.5 | 1% |  |
| highcut-small | hidden 256, layers 3, dropout 0.2, learning_rate 0.03, steps 150, staleness 8, 4 partitions | 3 | 82.5 to 86.3 | +2.8, +1.4 | +0.4, -0.0 | 73% |  |
| road-small | hidden 256, layers 3, dropout 0.1, learning_rate 0.01, steps 150, staleness 8, 16 partitions | 3 | 87.0 to 93.4 | +5.3, +4.2 | +0.4, -0.1 | 6% |  |
| road-scattered | layers 2, dropout 0.2, learning_rate 0.01, steps 2000, staleness 4, 16 partitions | 3 | 89.9 to 91.7 | +0.2, -0.3 | +0.2, -0.3 | 0% |  |
| cora | hidden 128, layers 3, dropout 0.1, learning_rate 0.01, steps 150, staleness 20, 4 partitions | 10 | 67.7 to 79.3 | +1.4, -7.9 | +0.7, -3.9 | 41% |  |
| minesweeper | hidden 128, layers 2, dropout 0.5, learning_rate 0.003, steps 250, staleness 8, 32 partitions | 3 | 85.1 to 85.5 | +0.0, +0.0 | +0.0, -0.0 | 45% |  |
| tolokers | hidden 128, layers 2, dropout 0.3, learning_rate 0.01, steps 250, staleness 8, 16 partitions | 3 | 79.9 to 80.6 | -0.4, -0.7 | -0.2, -0.2 | 4% |  |
| chameleon-regression | layers 2, dropout 0, learning_rate 0.01, steps 2000, staleness 20, 4 partitions | 10 | 38.4 to 61.3 | +1.7, -5.6 | +0.5, -0.1 | 43% |  |
| amazon-computers | layers 2, dropout 0.3, learning_rate 0.03, steps 250, staleness 4, 4 partitions | 10 | 37.4 to 88.5 | -2.7, -20.3 | -2.1, -19.0 | 24% | **mean** |
| critical-bridges | hidden 128, layers 2, dropout 0.3, learning_rate 0.01, steps 150, staleness 8, 32 partitions | 3 | 63.9 to 66.7 | +1.9, +1.4 | -0.1, -0.6 | 6% |  |
| hub-citations | hidden 64, layers 2, dropout 0, learning_rate 0.01, steps 150, staleness 8, 16 partitions | 3 | 29.6 to 29.8 | +0.3, -0.0 | +0.3, +0.0 | 1% |  |
| river-network | hidden 64, layers 3, dropout 0.3, learning_rate 0.01, steps 400, staleness 4, 4 partitions | 3 | 71.3 to 71.7 | +0.5, +0.5 | +0.4, +0.2 | 0% |  |
| purchases | hidden 256, layers 2, dropout 0, learning_rate 0.03, steps 250, staleness 8, 4 partitions | 3 | 66.9 to 67.4 | +0.1, -0.0 | +0.0, -0.2 | 4% |  |
| payments | hidden 64, layers 3, dropout 0.1, learning_rate 0.003, steps 150, staleness 8, 32 partitions | 3 | 89.6 to 90.5 | -0.5, -0.7 | -0.6, -0.9 | 1% |  |
| heat-mesh | layers 2, dropout 0.2, learning_rate 0.03, steps 800, staleness 8, 16 partitions | 3 | 78.4 to 78.9 | +0.2, +0.1 | -0.0, -0.1 | 80% |  |
| org-chart | layers 2, dropout 0.1, learning_rate 0.01, steps 400, staleness 4, 16 partitions | 3 | 99.9 to 100.0 | +0.0, -0.0 | -0.0, -0.0 | 6% |  |
| relay-ring | hidden 256, layers 2, dropout 0.1, learning_rate 0.003, steps 150, staleness 4, 4 partitions | 3 | 91.1 to 91.2 | +0.0, -0.0 | +0.0, -0.0 | 1% |  |
| keyword-links | hidden 128, layers 2, dropout 0.1, learning_rate 0.03, steps 150, staleness 8, 4 partitions | 3 | 55.4 to 57.2 | -1.4, -1.7 | +0.0, -0.1 | 29% | **mean** |
| supply-tiers | hidden 256, layers 2, dropout 0.3, learning_rate 0.03, steps 150, staleness 20, 32 partitions | 3 | 24.6 to 26.9 | +1.6, +1.4 | -0.4, -0.6 | 24% |  |
| voter-blocks | layers 4, dropout 0.1, learning_rate 0.03, steps 250, staleness 8, 32 partitions | 3 | 49.0 to 50.9 | +2.5, +2.0 | +1.6, +1.2 | 64% |  |
| airport-spokes | hidden 64, layers 3, dropout 0, learning_rate 0.01, steps 400, staleness 4, 4 partitions | 3 | 87.0 to 87.6 | +0.3, +0.1 | +0.1, +0.0 | 8% |  |
| far-signal | layers 4, dropout 0.5, learning_rate 0.03, steps 400, staleness 20, 4 partitions | 10 | 32.0 to 48.4 | +0.1, -3.0 | -0.3, -4.0 | 87% |  |
| far-signal-half | hidden 128, layers 3, dropout 0, learning_rate 0.03, steps 150, staleness 8, 32 partitions | 3 | 16.7 to 69.5 | +35.1, +7.6 | +0.2, -0.3 | 72% |  |
| highcut-small | layers 2, dropout 0, learning_rate 0.01, steps 250, staleness 8, 32 partitions | 3 | 61.3 to 63.1 | +0.4, -0.6 | +0.4, -0.6 | 0% |  |
| road-small | hidden 64, layers 2, dropout 0.1, learning_rate 0.03, steps 250, staleness 20, 16 partitions | 3 | 86.7 to 87.3 | +0.3, +0.2 | +0.0, -0.2 | 24% |  |
| road-scattered | hidden 128, layers 3, dropout 0.5, learning_rate 0.003, steps 250, staleness 20, 16 partitions | 3 | 96.0 to 96.4 | -0.3, -0.5 | -0.2, -0.4 | 75% |  |
| cora | layers 4, dropout 0, learning_rate 0.03, steps 800, staleness 8, 32 partitions | 10 | 48.4 to 75.9 | +2.3, -8.5 | -0.1, -3.5 | 6% |  |
| minesweeper | hidden 128, layers 2, dropout 0.1, learning_rate 0.003, steps 400, staleness 4, 8 partitions | 3 | 85.6 to 85.9 | -0.0, -0.2 | -0.1, -0.3 | 0% |  |
| tolokers | layers 2, dropout 0.5, learning_rate 0.01, steps 800, staleness 20, 16 partitions | 3 | 79.8 to 80.6 | +0.2, -0.1 | -0.1, -0.3 | 5% |  |
| chameleon-regression | hidden 256, layers 2, dropout 0, learning_rate 0.01, steps 250, staleness 4, 4 partitions | 3 | 56.9 to 57.7 | +0.2, -0.4 | +0.0, -0.0 | 45% |  |
| amazon-computers | layers 3, dropout 0.2, learning_rate 0.01, steps 250, staleness 20, 16 partitions | 10 | 25.7 to 92.5 | +14.4, +0.6 | +0.0, -0.4 | 37% |  |

## The graphs

The matrix generates those from road-sensor-1m to class-regions, which was added after this run. Others are read from `DIR/NAME` in the [NumPy layout](../docs/guide/datasets.md), with a `partition.npy`, and are skipped if absent. The guard was tuned on most of them.

| Graph | Nodes | Cut edges | Kind |
|---|---|---|---|
| road-sensor-1m | 1,000,000 | 10% | `generate road-sensor`, with the product's partitioner |
| road-sensor-wide | 100,000 | | The same with 256 features |
| critical-bridges | 30,000 | 1% | Cliques whose label arrives over one cut edge each |
| hub-citations | 40,000 | 94% | Acyclic, power-law out-degrees, labels on the newest nodes only |
| river-network | 60,000 | | Directed trees; the label comes from two hops upstream |
| purchases | 32,000 | | Bipartite with Zipf degrees; features on one side, labels on the other |
| payments | 30,000 | 30% | Directed, log-normal in-degrees; the label is a product across edges |
| heat-mesh | 25,600 | 5% | Regression on a grid, labeled only next to the cuts |
| org-chart | 25,800 | 83% | Undirected trees with labels on the leaves and unnormalized features |
| relay-ring | 24,000 | 98% | A directed ring; the label is a sum modulo 4 of two upstream symbols |
| keyword-links | 22,000 | 87% | Undirected with hubs, 300 sparse features, Zipf classes, labels in two partitions only |
| supply-tiers | 32,000 | 100% | Regression on four directed tiers, with skewed targets three hops from the signal |
| voter-blocks | 21,000 | 83% | Dense and heterophilous, with few labels; half of the nodes have no features |
| airport-spokes | 26,000 | 89% | Directed stars; all signal passes through 60 hubs |
| class-regions | 36,000 | | Each class lies in four of the 16 partitions, and one such region has half of the labels |
| upstream-sums | 80,000 | 2 to 77% | A directed ring with small features; the label is the largest sum two hops upstream |
| early-plateau, late-plateau | 60,000 | 50% | A parity beside five easy bits |
| plateau-after-start, plateau-after-speculation | 60,000 | 10% | The same, with easy bits that are learned until step 200 or 400 |
| far-signal, far-signal-half | 30,000 | 75%, 50% | Random, two in-edges per node; the label comes from three hops upstream |
| highcut, highcut-small | 100,000, 20,000 | 50% | Heavy-tailed block model |
| road, road-small, road-scattered | 262,144, 65,536, 25,600 | 9%, 9%, 94% | Districts on a grid with long-range sensor links |
| cora, amazon-computers | 2,708, 13,752 | 14%, 53% | Sen et al. 2008; McAuley et al. 2015 and Shchur et al. 2018 |
| minesweeper, tolokers | 10,000, 11,758 | 10%, 58% | Platonov et al. 2023 |
| chameleon-regression | 2,277 | 15% | Rozemberczki et al. 2021 |
