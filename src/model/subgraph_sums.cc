#include "model/subgraph_sums.h"

#include <algorithm>
#include <numeric>

namespace halograph {
namespace {

// Per source. A sum costs about twice as much as the message of a source.
constexpr double kMaxSumCount = 0.6;

// Finds the list of a source.
class ListIndex {
 public:
  explicit ListIndex(std::span<const uint32_t> offsets) : lists_(offsets.back() / kStripRowCount) {
    for (uint32_t list = 0; list + 1 < offsets.size(); ++list) {
      std::fill(lists_.begin() + offsets[list] / kStripRowCount,
                lists_.begin() + offsets[list + 1] / kStripRowCount, list);
    }
  }

  bool is_source(uint32_t column) const { return column / kStripRowCount < lists_.size(); }
  uint32_t get_list(uint32_t column) const { return lists_[column / kStripRowCount]; }

 private:
  std::vector<uint32_t> lists_;  // by strip
};

// Calls visit_term(row, entry, list, is_first) for each entry with a source. `is_first` marks the first of
// its row in that list.
template <typename Visitor>
void visit_terms(const CsrMatrix& edges, const ListIndex& index, size_t list_count,
                 const Visitor& visit_term) {
  std::vector<uint32_t> last_rows(list_count, UINT32_MAX);
  for (uint32_t row = 0; row < edges.get_row_count(); ++row) {
    for (EdgeIndex entry = edges.offsets[row]; entry < edges.offsets[row + 1]; ++entry) {
      if (index.is_source(edges.columns[entry])) {
        const uint32_t list = index.get_list(edges.columns[entry]);
        visit_term(row, entry, list, std::exchange(last_rows[list], row) != row);
      }
    }
  }
}

// The terms of each sum, and the row of the edges that reads it.
struct SumTerms {
  CsrMatrix terms;
  LargeVector<uint32_t> readers;
};

SumTerms collect_terms(const CsrMatrix& edges, const ListIndex& index, std::span<const uint32_t> sum_offsets,
                       std::vector<EdgeIndex> term_counts) {
  SumTerms sums{.readers = LargeVector<uint32_t>(sum_offsets.back(), UINT32_MAX)};
  CsrMatrix& terms = sums.terms;
  terms.offsets.assign(sum_offsets.back() + 1, 0);
  terms.columns.resize(std::reduce(term_counts.begin(), term_counts.end()));
  terms.weights.resize(edges.weights.empty() ? 0 : terms.columns.size());
  std::vector<EdgeIndex>& next_terms = term_counts;
  std::exclusive_scan(term_counts.begin(), term_counts.end(), next_terms.begin(), EdgeIndex{0});
  std::vector<uint32_t> end_sums(sum_offsets.begin(), sum_offsets.end() - 1);
  visit_terms(edges, index, end_sums.size(),
              [&](uint32_t row, EdgeIndex entry, uint32_t list, bool is_first) {
                end_sums[list] += is_first ? 1 : 0;
                sums.readers[end_sums[list] - 1] = row;
                terms.columns[next_terms[list]] = edges.columns[entry];
                if (!edges.weights.empty()) {
                  terms.weights[next_terms[list]] = edges.weights[entry];
                }
                terms.offsets[end_sums[list]] = ++next_terms[list];
              });
  // The padding has no terms.
  std::inclusive_scan(terms.offsets.begin(), terms.offsets.end(), terms.offsets.begin(),
                      [](EdgeIndex first, EdgeIndex second) { return std::max(first, second); });
  return sums;
}

// A sent slot is a part of a remote mean, whose degree is unknown here.
void assign_scales(const CsrMatrix& edges, uint32_t destination_count, SumTerms& terms, SubgraphSums& sums) {
  const EdgeIndex mean_degree = edges.offsets[destination_count] / std::max(destination_count, 1U);
  sums.row_scales.assign(terms.readers.size(), 0);
  sums.message_scales.assign(terms.readers.size(), 0);
  for (uint32_t sum = 0; sum < terms.readers.size(); ++sum) {
    const uint32_t reader = terms.readers[sum];
    if (reader == UINT32_MAX) {
      continue;
    }
    const std::span weights =
        terms.terms.weights.empty()
            ? std::span<float>()
            : std::span(terms.terms.weights).subspan(terms.terms.offsets[sum], terms.terms.get_degree(sum));
    if (std::ranges::adjacent_find(weights, std::not_equal_to()) != weights.end()) {
      sums.row_scales[sum] = sums.message_scales[sum] = 1;
      continue;
    }
    const auto degree =
        static_cast<float>(std::max(edges.get_degree(reader), reader < destination_count ? 0 : mean_degree));
    sums.row_scales[sum] = 1 / degree;
    sums.message_scales[sum] = degree * (weights.empty() ? 1 : weights[0]);
    std::ranges::fill(weights, 1);
  }
}

// The rows of `edges` with sums instead of their sources.
CsrMatrix replace_sources(const CsrMatrix& edges, const ListIndex& index,
                          std::span<const uint32_t> sum_offsets, uint32_t source_count) {
  CsrMatrix replaced;
  replaced.offsets.reserve(edges.offsets.size());
  std::vector<uint32_t> next_sums(sum_offsets.begin(), sum_offsets.end());
  std::vector<uint32_t> last_rows(next_sums.size(), UINT32_MAX);
  const auto add_entry = [&](uint32_t column, float weight) {
    replaced.columns.push_back(column);
    replaced.weights.push_back(weight);
  };
  for (uint32_t row = 0; row < edges.get_row_count(); ++row) {
    for (EdgeIndex entry = edges.offsets[row]; entry < edges.offsets[row + 1]; ++entry) {
      const uint32_t column = edges.columns[entry];
      if (!index.is_source(column)) {
        add_entry(column - source_count + sum_offsets.back(),
                  edges.weights.empty() ? 1 : edges.weights[entry]);
      } else if (const uint32_t list = index.get_list(column); std::exchange(last_rows[list], row) != row) {
        add_entry(next_sums[list]++, 1);
      }
    }
    replaced.offsets.push_back(replaced.columns.size());
  }
  return replaced;
}

}  // namespace

std::optional<SubgraphSums> extract_subgraph_sums(CsrMatrix& edges, std::span<const uint32_t> source_offsets,
                                                  uint32_t destination_count, ThreadPool& pool) {
  const size_t list_count = source_offsets.size() - 1;
  const ListIndex index(source_offsets);
  std::vector<uint32_t> sum_counts(list_count);
  std::vector<EdgeIndex> term_counts(list_count);
  visit_terms(edges, index, list_count,
              [&](uint32_t /*row*/, EdgeIndex /*entry*/, uint32_t list, bool is_first) {
                sum_counts[list] += is_first ? 1 : 0;
                ++term_counts[list];
              });
  if (std::reduce(sum_counts.begin(), sum_counts.end(), 0.0) >= kMaxSumCount * source_offsets.back() ||
      pad_row_count(std::ranges::max(sum_counts)) > SlicedEdges::kMaxRowCount) {
    return std::nullopt;
  }
  SubgraphSums sums;
  std::vector<EdgeBlock> blocks;
  for (size_t list = 0; list < list_count; ++list) {
    const RowRange sources = {source_offsets[list], source_offsets[list + 1]};
    // A product has at least one strip.
    const uint32_t min_count = std::min(sources.get_row_count(), 1U);
    sums.rows.offsets.push_back(sums.rows.offsets.back() +
                                pad_row_count(std::max(sum_counts[list], min_count)));
    blocks.push_back({sums.rows.get_range(list), sources});
  }
  SumTerms terms = collect_terms(edges, index, sums.rows.offsets, std::move(term_counts));
  assign_scales(edges, destination_count, terms, sums);
  edges = replace_sources(edges, index, sums.rows.offsets, source_offsets.back());
  sums.edges = SlicedEdges(terms.terms, blocks, /*has_cached_sources=*/true, pool);
  for (EdgeBlock& block : blocks) {
    std::swap(block.rows, block.columns);
  }
  sums.transposed_edges = SlicedEdges(transpose_matrix(terms.terms, source_offsets.back(), pool), blocks,
                                      /*has_cached_sources=*/true, pool);
  return sums;
}

}  // namespace halograph
