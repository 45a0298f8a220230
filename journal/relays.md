# Routes of small all-to-all rounds

## Question

With corrected rows, every step waits for two to four rounds of 1 to 8 KB per pair of workers. On separate machines a packet costs
far more CPU time than its bytes. Which route gives the shortest step on 64 and 254 machines, and with four workers on each? Does the
cost model choose that route from the costs that it measures? Do a writer without a hand-off, another shape of the all-reduce, or a
window for large rounds gain anything there? One host has neither that cost per packet nor machines of unequal speed.
