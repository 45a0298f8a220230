// Element-wise sums whose bits depend neither on the order of the terms nor on which worker has which. They
// take one all-reduce, in which a partial sum has twice the bytes of a total. See journal/blocks.md.
#pragma once

#include <span>
#include <vector>

#include "collective/all_reduce.h"
#include "collective/all_to_all.h"
#include "kernels/binned_sum.h"

namespace halograph {

// BinnedArithmetic states the error.
template <std::floating_point Value>
class ReproducibleSum {
 public:
  // Every element has at most `max_term_count` terms over all partitions, which pass the same count.
  explicit ReproducibleSum(uint32_t max_term_count) : arithmetic_(max_term_count) {}

  // Precedes each sum.
  void reset_sums(size_t element_count) { sums_.assign(element_count, {}); }

  // Adds one term to each element.
  void add_terms(std::span<const Value> terms) { arithmetic_.add_terms(terms, sums_); }

  // A collective call, which gives every partition the same `totals`. `slow_partitions` is as in
  // ReductionShape, and changes no bit.
  void reduce_sums(Transport& transport, std::span<Value> totals, TrafficClass traffic,
                   std::span<const PartitionId> slow_partitions = {}) {
    all_reduce(transport, make_operator(), view_as<char>(std::span(sums_)), view_as<char>(totals), traffic,
               {.slow_partitions = slow_partitions});
  }

  // Lets a round do the same. The result does not refer to this object.
  RoundReduction make_round_reduction(std::span<Value> totals) const {
    return {make_operator(), Bytes(view_bytes(sums_)), view_as<char>(totals)};
  }

 private:
  using Sum = BinnedSum<Value>;

  ReductionOperator make_operator() const {
    return {sizeof(Sum), sizeof(Value),
            [arithmetic = arithmetic_](ByteView terms, std::span<char> partials) {
              arithmetic.merge_sums(view_as<const Sum>(terms), view_as<Sum>(partials));
            },
            [arithmetic = arithmetic_](ByteView partials, std::span<char> results) {
              arithmetic.round_sums(view_as<const Sum>(partials), view_as<Value>(results));
            }};
  }

  template <typename Element, typename Range>
  static std::span<Element> view_as(Range range) {
    return {reinterpret_cast<Element*>(range.data()), view_bytes(range).size() / sizeof(Element)};
  }

  BinnedArithmetic<Value> arithmetic_;
  std::vector<Sum> sums_;
};

}  // namespace halograph
