# Outliers and wide tables in the standardization

## Problem

The [standardization](standardization.md) used each column's mean and deviation. One value of 99999 among 5,000 standard normal ones
made the deviation 1,414, so the other values became nearly equal, and the job succeeded with 76% instead of 99%.

Test accuracy of one seed on 5,000 nodes with random edges and 4 features, of which two decide the class. GraphSAGE, hidden 16, 100 steps:

| The first feature | Mean and deviation | No standardization | Without outliers, clipped |
|---|---|---|---|
| One 99999 | 76.5% | 98.8% | 99.3% |
| 1% are -9999 | 75.1% | 88.5% | 98.4% |
| 20% are -9999 | 75.4% | 49.5% | 94.9% |
| 5% are 10 to 100,000 times too large | 75.4% | 70.0% | 98.2% |
| Deviation 100; one value raises it 3-, 10- and 30-fold | 98.1%, 98.8%, 95.9% | | 98.1% (left alone), 99.3%, 99.3% |

The middle column is what robust statistics without clipping would give, because those columns have the deviation 1. So clipping is
worth 10 to 45 points once outliers repeat. The threshold of a fourfold deviation is below the first measured loss.

## Which values are outliers

Edge features cover all rows, and a dataset must not depend on their order, so the rule has to be a function of the multiset of values.

| Option | Result |
|---|---|
| Repeatedly drop values beyond 3 deviations | Not built. A marker in a share p lies sqrt((1 - p) / p) deviations out, so it stays from 10% on, and each repetition is a pass |
| Quantiles of the rows | Not built. A frequent marker, or the zeros of a sparse column, would be the bulk |
| Quantiles of the 256 distinct values with the lowest hashes | Chosen. One pass and 1 KiB per column. A marker counts once, whatever its share |
| That alone | Failed the seeded test: among the integers 0 to 7, twenty different outliers are most of the distinct values |
| That, bounded by 8 times the magnitude of 95% of the nonzero values | Chosen, for up to 4,096 columns |

A second pass, only if a value lies outside that range, gives the other values' moments. Preparing the road-sensor graph of 300,000 nodes
and 64 features took 4.5 CPU seconds before and 4.7 with the first rule, in one run each, and kept its checksum.

## Targets

An extreme target may be an error, or the part of a heavy tail that the user most wants to predict, and clipping would bias such a
model. So isolated extreme targets are refused without `--outliers`. Only training targets are clipped, which keeps
the validation and test metrics true to the input.

Refusing all extreme targets also refused lognormal and Zipf ones. A tail is now kept if it has no gap. Under a power law, k times the
logarithm of the ratio of the k-th largest value to the next is exponential with one mean for all k, so a gap is such a spacing of over 10 times
the mean of the 64 largest. A fixed ratio was rejected, because the two largest values of a Zipf distribution with exponent 1.5 are over
a factor of 10 apart in a third of all samples. A single error that such a tail could have produced is kept with it. A target may follow
a feature's tail, so those are then kept too.

A series is both input and target, so its outliers are refused too. With `--outliers clip`, its inputs and its loss are clipped in every period.
A marker in a later period decides no scale, but ruins the forecasts of its windows, however rare it is. The writer keeps each channel's
extremes, and only one beyond 32 deviations makes `prepare` read the new steps again for the same test.

## Frequent outliers

A feature with the equally frequent values 1, 2, 3, 4, 100 and 400 looks like one with two markers. With the class "is 400", the model above had
100% with the mean and deviation, and 82% with clipping. So a column is refused without `--outliers` if one end of its limit would make
different values in over a twentieth of the rows equal.

## Wide tables

Beyond 512 badly scaled columns, neighbors shared statistics, on the guess that such matrices have one unit. Alternating units of 10,000
and 1 refuted it. Pools are now kept only if no column falls below a tenth of its pool's deviation, so pixels keep their checksums.
Otherwise up to 2,048 columns get their own entries, about 60 KiB in a job's record. More do not fit there, and are refused.
`--pool-columns` accepts them, at the price of the smaller columns.

## Limits

Over a tenth of a column's distinct values and over a twentieth of its nonzero values together are not outliers, but a second mode. A model
whose training input had no outliers has no limits, so it does not clip those of a later input.
