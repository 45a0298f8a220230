// Element-wise sums whose bits depend neither on the order of the terms nor on which worker has which.
//
// The exponent range is divided into fixed bins of W bits, and a term into one signed digit per bin. A
// partial sum keeps the integer sums of the digits in the highest bin that any term reaches and in the one
// below, so merging is associative and needs no agreed scale (Demmel and Nguyen's binned summation). A
// partial sum has twice the bytes of a term. See journal/blocks.md.
#pragma once

#include <concepts>
#include <cstdint>
#include <span>
#include <vector>

#include "net/transport.h"

namespace halograph {

constexpr uint32_t kMaxReproducibleTermCount = 2047;

// Before the total is rounded to a Value, each term is off by at most 2^-W of the largest one, where W is 30
// for float or 60 for double, less the bit width of max_term_count. A sole nonzero term is the total.
// Infinities and NaNs add as in IEEE 754. A total of zero is positive.
template <std::floating_point Value>
class ReproducibleSum {
 public:
  // Every element has at most `max_term_count` terms over all partitions, which pass the same count.
  explicit ReproducibleSum(uint32_t max_term_count);

  // Precedes each sum.
  void reset_sums(size_t element_count);

  // Adds one term to each element.
  void add_terms(std::span<const Value> terms);

  // A collective call, which gives every partition the same `totals`.
  void reduce_sums(Transport& transport, std::span<Value> totals, TrafficClass traffic);

 private:
  int bin_bits_;
  std::vector<char> partials_;
};

}  // namespace halograph
