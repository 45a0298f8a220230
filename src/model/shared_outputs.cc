#include "model/shared_outputs.h"

#include <algorithm>
#include <array>
#include <numeric>

#include "kernels/rows.h"

namespace halograph {
namespace {

// One round may have this many times the rows of two, and this many more bytes of fp32 per pair of neighbors.
// The messages of a round cost about as much (journal/output-rounds.md).
constexpr double kMaxRowRatio = 2;
constexpr double kMaxAddedBytesPerPair = 32 << 10;
// Every message of a round carries each sum, which costs a partition about as much as this many coded rows.
constexpr uint64_t kRowsPerSum = 64;

constexpr uint32_t kNoSum = UINT32_MAX;

bool is_summed(uint64_t contributor_count, uint32_t partition_count) {
  return contributor_count * (contributor_count - 1) > kRowsPerSum * partition_count;
}

// A participant other than the owner, as the owner describes it to another one.
struct Contributor {
  PartitionId partition = 0;
  float share = 0;  // the factor of its mean in the node's outputs
};

// The request has these sized arrays, each in the order of the nodes.
struct CopyRequest {
  struct Node {
    uint32_t mean = 0;
    float share = 0;
    uint32_t contributor_count = 0;  // without the reader, and 0 for a summed node
    uint32_t sum = kNoSum;
  };

  Bytes serialize(ByteView mean_request) const {
    Bytes bytes;
    ByteWriter writer(bytes);
    writer.write_sized(mean_request);
    writer.write_sized(nodes);
    writer.write_sized(contributors);
    writer.write_sized(targets.classes);
    writer.write_sized(targets.values);
    writer.write_sized(targets.sample_weights);
    return bytes;
  }

  // `reader` is after the mean request.
  static CopyRequest parse(ByteReader& reader) {
    CopyRequest request = {reader.read_sized_vector<Node>(),
                           reader.read_sized_vector<Contributor>(),
                           {.classes = reader.read_sized_vector<int32_t>(),
                            .values = reader.read_sized_vector<float>(),
                            .sample_weights = reader.read_sized_vector<float>()}};
    request.targets.splits.assign(request.nodes.size(), Split::kTrain);
    reader.expect_end();
    return request;
  }

  std::vector<Node> nodes;
  std::vector<Contributor> contributors;
  NodeTargets targets;
};

void append_entry(CsrMatrix& matrix, uint32_t column, float weight) {
  matrix.columns.push_back(column);
  matrix.weights.push_back(weight);
}

// By row of the outputs, the neighbors that contribute to it and their shares.
CsrMatrix list_contributors(std::span<const NeighborCut> cuts, const TrainingOutputs& outputs,
                            ThreadPool& pool) {
  CsrMatrix rows;
  for (const NeighborCut& cut : cuts) {
    for (const CutDestination& destination : cut.destinations) {
      const float scale = outputs.row_scales.empty() ? 1 : outputs.row_scales[destination.row];
      append_entry(rows, destination.row, static_cast<float>(destination.magnitude * scale));
    }
    rows.offsets.push_back(rows.columns.size());
  }
  return transpose_matrix(rows, outputs.rows.size(), pool);
}

// By row of the outputs.
std::vector<uint32_t> assign_sums(const CsrMatrix& contributors, uint32_t first_sum,
                                  uint32_t partition_count) {
  std::vector<uint32_t> sums(contributors.get_row_count());
  for (uint32_t row = 0; row < sums.size(); ++row) {
    sums[row] = is_summed(contributors.get_degree(row), partition_count) ? first_sum++ : kNoSum;
  }
  return sums;
}

Bytes make_request(const LocalGraph& graph, size_t neighbor, const NeighborCut& cut,
                   const TrainingOutputs& outputs, const CsrMatrix& contributors,
                   std::span<const uint32_t> sums) {
  CopyRequest request;
  for (const CutDestination& destination : cut.destinations) {
    CopyRequest::Node& node = request.nodes.emplace_back(destination.mean);
    node.sum = sums[destination.row];
    for (EdgeIndex entry = contributors.offsets[destination.row];
         entry < contributors.offsets[destination.row + 1]; ++entry) {
      if (contributors.columns[entry] == neighbor) {
        node.share = contributors.weights[entry];
      } else if (node.sum == kNoSum) {
        request.contributors.push_back(
            {graph.neighbor_ids[contributors.columns[entry]], contributors.weights[entry]});
        ++node.contributor_count;
      }
    }
    append_targets(graph.targets, outputs.rows[destination.row], 1, request.targets);
  }
  return request.serialize(cut.mean_request);
}

uint32_t find_neighbor(const LocalGraph& graph, PartitionId partition) {
  const auto neighbor = std::ranges::lower_bound(graph.neighbor_ids, partition);
  check_invariant(neighbor != graph.neighbor_ids.end() && *neighbor == partition,
                  "the participants of a node are neighbors");
  return neighbor - graph.neighbor_ids.begin();
}

}  // namespace

RowTerms::RowTerms(CsrMatrix matrix) : matrix_(std::move(matrix)), entry_rows_(matrix_.columns.size()) {
  for (uint32_t row = 0; row < get_row_count(); ++row) {
    std::fill_n(entry_rows_.data() + matrix_.offsets[row], matrix_.get_degree(row), row);
  }
}

void RowTerms::add_product(uint32_t first_row, const MatrixView& sources, const MatrixView& sums) const {
  const EdgeIndex first_entry = matrix_.offsets[first_row];
  // With both kinds of indices, the source's row count is that of the copy.
  MatrixView terms = sources;
  terms.row_count = matrix_.offsets[first_row + sums.row_count] - first_entry;
  if (terms.row_count > 0) {
    copy_rows(terms, sums,
              {.source_rows = &matrix_.columns[first_entry],
               .destination_rows = &entry_rows_[first_entry],
               .first_destination_row = first_row,
               .row_scales = &matrix_.weights[first_entry],
               .accumulate = true});
  }
}

void append_targets(const NodeTargets& source, size_t first_row, size_t row_count, NodeTargets& targets) {
  const auto append_values = [&](const auto& values, auto& output) {
    const size_t width = values.empty() ? 0 : values.size() / source.splits.size();
    output.insert(output.end(), values.data() + first_row * width,
                  values.data() + (first_row + row_count) * width);
  };
  append_values(source.splits, targets.splits);
  append_values(source.classes, targets.classes);
  append_values(source.values, targets.values);
  append_values(source.sample_weights, targets.sample_weights);
}

bool prefers_one_round(double one_round_row_count, double two_round_row_count, double neighbor_count,
                       uint32_t output_count) {
  const double added_bytes = (one_round_row_count - two_round_row_count) * output_count * sizeof(float);
  return one_round_row_count > 0 && one_round_row_count <= kMaxRowRatio * two_round_row_count &&
         added_bytes <= kMaxAddedBytesPerPair * neighbor_count;
}

std::optional<SummedNodes> plan_output_round(std::span<const NeighborCut> cuts, uint32_t row_count,
                                             uint32_t output_count, StaticExchange& exchange) {
  const uint32_t partition_count = exchange.get_partition_count();
  std::array<double, 5> counts = {static_cast<double>(cuts.size())};
  auto& [pair_count, two_round_count, one_round_count, indirect_count, sum_count] = counts;
  std::vector<uint32_t> contributor_counts(row_count);
  for (const NeighborCut& cut : cuts) {
    two_round_count += 2.0 * cut.get_slot_count();
    one_round_count += cut.mean_count + static_cast<double>(cut.destinations.size());
    for (const CutDestination& destination : cut.destinations) {
      ++contributor_counts[destination.row];
    }
  }
  for (const uint32_t count : contributor_counts) {
    if (is_summed(count, partition_count)) {
      ++sum_count;
    } else {
      indirect_count += count * (count - 1.0);
    }
  }
  one_round_count += indirect_count + sum_count * kRowsPerSum * partition_count;
  std::vector<double> sum_counts(partition_count);
  sum_counts[exchange.get_partition()] = sum_count;
  exchange.sum_over_partitions(counts);
  if ((indirect_count > 0 && pair_count < partition_count * (partition_count - 1.0)) ||
      !prefers_one_round(one_round_count, two_round_count, pair_count, output_count)) {
    return std::nullopt;
  }
  if (sum_count > 0) {
    exchange.sum_over_partitions(sum_counts);
  }
  return SummedNodes{
      static_cast<uint32_t>(std::reduce(sum_counts.begin(), sum_counts.begin() + exchange.get_partition())),
      static_cast<uint32_t>(sum_count)};
}

// The slots that a partition sends to a neighbor are the means that the neighbor requested, the outputs of
// the neighbor's copies, and the means of the copies that both have. The last are in the order of the owners.
SharedOutputs share_outputs(const LocalGraph& graph, const CsrMatrix& hub_terms,
                            std::span<const NeighborCut> cuts, const TrainingOutputs& outputs,
                            CsrMatrix& mean_terms, StaticExchange& exchange, ThreadPool& pool) {
  SharedOutputs shared;
  CsrMatrix output_terms = list_contributors(cuts, outputs, pool);
  const std::vector<uint32_t> sums =
      assign_sums(output_terms, outputs.summed_nodes.first_own_index, exchange.get_partition_count());
  std::vector<Bytes> payloads(cuts.size());
  pool.run_tasks(cuts.size(), [&](size_t neighbor, int /*thread_index*/) {
    payloads[neighbor] = make_request(graph, neighbor, cuts[neighbor], outputs, output_terms, sums);
  });
  payloads = exchange.exchange_payloads(std::move(payloads));

  std::vector<CopyRequest> requests;
  std::vector<uint32_t> mean_offsets = {0};
  std::vector<std::vector<uint32_t>> indirect_means(cuts.size());  // by reader
  for (size_t owner = 0; owner < cuts.size(); ++owner) {
    const Bytes payload = std::move(payloads[owner]);
    ByteReader reader(payload, "request of shared outputs");
    append_requested_rows(reader.read_sized(), graph.neighbors[owner], graph.owned_count, hub_terms,
                          mean_terms);
    const CopyRequest& request = requests.emplace_back(CopyRequest::parse(reader));
    size_t contributor = 0;
    for (const CopyRequest::Node& node : request.nodes) {
      for (const size_t end = contributor + node.contributor_count; contributor < end; ++contributor) {
        indirect_means[find_neighbor(graph, request.contributors.at(contributor).partition)].push_back(
            mean_offsets.back() + node.mean);
      }
    }
    mean_offsets.push_back(mean_terms.get_row_count());
    append_targets(request.targets, 0, request.nodes.size(), shared.copy_targets);
  }

  const uint32_t mean_count = mean_offsets.back();
  std::vector<EdgeIndex> next_entries(output_terms.offsets.begin(), output_terms.offsets.end());
  // By neighbor, the parts that are its first outputs and its first indirect mean.
  std::vector<uint32_t> output_parts;
  std::vector<uint32_t> indirect_parts;
  for (size_t neighbor = 0; neighbor < cuts.size(); ++neighbor) {
    const uint32_t first_part = mean_count + shared.received_offsets.back();
    for (uint32_t mean = mean_offsets[neighbor]; mean < mean_offsets[neighbor + 1]; ++mean) {
      shared.sent_rows.push_back(mean);
    }
    for (const CutDestination& destination : cuts[neighbor].destinations) {
      shared.sent_rows.push_back(mean_count + destination.row);
      output_terms.columns[next_entries[destination.row]++] = first_part + destination.mean;
    }
    std::ranges::copy(indirect_means[neighbor], std::back_inserter(shared.sent_rows));
    shared.sent_offsets.push_back(shared.sent_rows.size());
    output_parts.push_back(first_part + cuts[neighbor].mean_count);
    indirect_parts.push_back(output_parts.back() + requests[neighbor].nodes.size());
    shared.received_offsets.push_back(indirect_parts.back() + indirect_means[neighbor].size() - mean_count);
  }

  const uint32_t first_sum_part = mean_count + shared.received_offsets.back();
  CsrMatrix sum_terms;
  CsrMatrix copy_terms;
  CsrMatrix copy_means;
  for (size_t owner = 0; owner < cuts.size(); ++owner) {
    auto contributor = requests[owner].contributors.begin();
    for (const CopyRequest::Node& node : requests[owner].nodes) {
      append_entry(copy_terms, output_parts[owner]++, 1);
      const uint32_t mean = mean_offsets[owner] + node.mean;
      append_entry(copy_means, mean, node.share);
      if (node.sum == kNoSum) {
        append_entry(copy_terms, mean, node.share);
      } else {
        // The sums ascend with their owners and rows, as the copies do.
        sum_terms.offsets.resize(node.sum + 1, sum_terms.columns.size());
        append_entry(sum_terms, mean, node.share);
        append_entry(copy_terms, first_sum_part + node.sum, 1);
      }
      for (const auto end = contributor + node.contributor_count; contributor != end; ++contributor) {
        append_entry(copy_terms, indirect_parts[find_neighbor(graph, contributor->partition)]++,
                     contributor->share);
      }
      for (CsrMatrix* matrix : {&copy_terms, &copy_means}) {
        matrix->offsets.push_back(matrix->columns.size());
      }
    }
  }
  sum_terms.offsets.resize(outputs.summed_nodes.total_count + 1, sum_terms.columns.size());
  shared.output_terms = RowTerms(std::move(output_terms));
  shared.sum_terms = RowTerms(std::move(sum_terms));
  shared.copy_terms = RowTerms(std::move(copy_terms));
  shared.gradient_terms = RowTerms(transpose_matrix(copy_means, mean_count, pool));
  return shared;
}

}  // namespace halograph
