// Serves a dataset that is too large to store. `index` writes all files but edges.bin and nodes.bin, and
// `serve` answers range requests for those two by generating their blocks.
#include <fmt/format.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <regex>

#include "bench/lab_job/generated_shards.h"
#include "common/checksum.h"
#include "common/files.h"
#include "dataset/partition/sharding.h"
#include "dataset/prepare/auxiliary_file_writer.h"
#include "dataset/prepare/halo_sampler.h"
#include "net/http_server.h"

namespace halograph {
namespace {

namespace fs = std::filesystem;

Bytes generate_node_records(const GeneratedShards& shards, GlobalNodeId first_node, GlobalNodeId end_node) {
  Bytes records;
  records.reserve((end_node - first_node) * shards.get_record_bytes());
  for (GlobalNodeId node = first_node; node < end_node; ++node) {
    shards.append_node_record(node, records);
  }
  return records;
}

std::vector<WeightedEdge> count_edges_by_shard(const GeneratedShards& shards, ShardId shard,
                                               std::span<const GlobalNodeId> sources) {
  const std::vector<GlobalNodeId>& offsets = shards.get_info().shard_offsets;
  std::vector<uint32_t> edge_counts(offsets.size() - 1);
  std::vector<WeightedEdge> edges;
  for (const GlobalNodeId source : sources) {
    if (source < offsets[shard] || source >= offsets[shard + 1]) {
      if (const ShardId neighbor = shards.find_shard(source); edge_counts[neighbor]++ == 0) {
        edges.push_back({neighbor, 0});
      }
    }
  }
  std::ranges::sort(edges, {}, &WeightedEdge::neighbor);
  for (WeightedEdge& edge : edges) {
    edge.weight = edge_counts[edge.neighbor];
  }
  edges.shrink_to_fit();
  return edges;
}

// The shards' order counts as a recursive bisection into equal halves.
ShardGraph make_shard_graph(std::span<const std::vector<WeightedEdge>> shard_edges, HaloSample halo_sample) {
  ShardGraph result{.regions = std::vector<uint32_t>(shard_edges.size()),
                    .halo_sample = std::move(halo_sample)};
  WeightedGraph graph;
  for (ShardId shard = 0; shard < shard_edges.size(); ++shard) {
    graph.edges.insert(graph.edges.end(), shard_edges[shard].begin(), shard_edges[shard].end());
    graph.edge_offsets.push_back(graph.edges.size());
    result.split_shares.push_back(shard == 0 ? 1
                                             : static_cast<float>(2 << std::countr_zero(shard)) /
                                                   static_cast<float>(shard_edges.size()));
  }
  result.graph = sample_edges(graph, kMaxShardGraphEdgeCount);
  return result;
}

void write_index(const GeneratedShards& shards, const fs::path& directory) {
  DatasetManifest manifest{shards.get_info()};
  const std::vector<GlobalNodeId>& offsets = manifest.info.shard_offsets;
  const uint64_t street_edge_count =
      manifest.info.node_count / road_sensor::kDistrictSize * 2 * road_sensor::kStreetCount;
  HaloSampler halo_sampler(offsets, manifest.info.edge_count - street_edge_count);
  std::vector<ShardEntry> table(offsets.size() - 1);
  std::vector<std::vector<WeightedEdge>> shard_edges(table.size());
  ThreadPool(get_core_count()).run_tasks(table.size(), [&](size_t shard, int /*thread_index*/) {
    const uint32_t node_count = offsets[shard + 1] - offsets[shard];
    const std::vector<uint32_t> edge_block = shards.generate_edge_block(shard);
    const std::span sources = std::span(edge_block).subspan(node_count);
    table[shard] = {node_count, sources.size(), compute_hash(view_bytes(edge_block)),
                    compute_hash(generate_node_records(shards, offsets[shard], offsets[shard + 1]))};
    halo_sampler.add_shard(shard, sources);
    shard_edges[shard] = count_edges_by_shard(shards, shard, sources);
  });
  fs::create_directories(directory);
  Bytes table_bytes;
  ByteWriter(table_bytes).write_sized(table);
  AuxiliaryFileWriter(directory, kShardTableFileName, manifest).finish_file(table_bytes);
  AuxiliaryFileWriter(directory, kShardGraphFileName, manifest)
      .finish_file(
          serialize_shard_graph(make_shard_graph(shard_edges, std::move(halo_sampler).build_sample())));
  write_file_atomically(directory / kManifestFileName, format_dataset_manifest(manifest));
}

class ShardServer {
 public:
  ShardServer(const GeneratedShards& shards, const fs::path& directory)
      : shards_(shards), record_bytes_(shards.get_record_bytes()) {
    for (const char* name : {kManifestFileName, kShardTableFileName, kShardGraphFileName}) {
      stored_files_[name] = read_file(directory / name);
      file_sizes_[name] = stored_files_[name].size();
    }
    for (const ShardEntry& entry : read_shard_table(*open_dataset(directory))) {
      edge_block_offsets_.push_back(edge_block_offsets_.back() +
                                    (entry.node_count + entry.edge_count) * sizeof(uint32_t));
    }
    file_sizes_[kEdgesFileName] = edge_block_offsets_.back();
    file_sizes_[kNodesFileName] = shards.get_info().node_count * record_bytes_;
  }

  // A POST to nodes.bin has global IDs as its body and returns their records, for check_predictions.py.
  HttpResponse handle_request(const HttpServerRequest& request) const {
    const std::string name = request.path_segments.empty() ? "" : request.path_segments.back();
    if (!file_sizes_.contains(name)) {
      return make_error_response(404, "the dataset has no such file");
    }
    const uint64_t file_size = file_sizes_.at(name);
    HttpResponse response;
    if (request.method == "POST" && name == kNodesFileName) {
      for (ByteReader reader(request.body, "node IDs"); reader.get_remaining_size() > 0;) {
        shards_.append_node_record(reader.read_value<GlobalNodeId>(), response.body);
      }
      return response;
    }
    const auto range = request.headers.find("range");
    if (range == request.headers.end() && stored_files_.contains(name)) {
      return {.body = stored_files_.at(name)};
    }
    std::smatch bounds;
    if (range == request.headers.end() || !std::regex_match(range->second, bounds, range_pattern_)) {
      return make_error_response(400, "expected the header Range: bytes=FIRST-LAST");
    }
    const uint64_t begin = std::stoull(bounds[1]);
    const uint64_t end = std::min<uint64_t>(std::stoull(bounds[2]) + 1, file_size);
    if (begin >= end) {
      return make_error_response(416, "the range is empty");
    }
    return {206,
            {{"Content-Range", fmt::format("bytes {}-{}/{}", begin, end - 1, file_size)}},
            read_range(name, begin, end)};
  }

 private:
  Bytes read_range(const std::string& name, uint64_t begin, uint64_t end) const {
    if (name == kNodesFileName) {
      return generate_node_records(shards_, begin / record_bytes_, divide_rounding_up(end, record_bytes_))
          .substr(begin % record_bytes_, end - begin);
    }
    if (name != kEdgesFileName) {
      return stored_files_.at(name).substr(begin, end - begin);
    }
    const ShardId first_shard =
        std::ranges::upper_bound(edge_block_offsets_, begin) - edge_block_offsets_.begin() - 1;
    Bytes blocks;
    for (ShardId shard = first_shard; edge_block_offsets_[shard] < end; ++shard) {
      blocks += view_bytes(shards_.generate_edge_block(shard));
    }
    return blocks.substr(begin - edge_block_offsets_[first_shard], end - begin);
  }

  const GeneratedShards& shards_;
  const uint64_t record_bytes_;
  const std::regex range_pattern_{"bytes=([0-9]{1,18})-([0-9]{1,18})"};
  std::map<std::string, Bytes> stored_files_;
  std::map<std::string, uint64_t> file_sizes_;
  std::vector<uint64_t> edge_block_offsets_ = {0};
};

// Runs until a signal ends the process.
void serve_shards(const GeneratedShards& shards, const fs::path& directory, uint16_t port) {
  const ShardServer handler(shards, directory);
  const auto server =
      start_http_server({.port = port, .transfer_timeout = std::chrono::seconds(60)},
                        [&](const HttpServerRequest& request) { return handler.handle_request(request); });
  fmt::print("http://127.0.0.1:{}/dataset\n", server->get_port());
  std::fflush(stdout);
  ::pause();
}

}  // namespace
}  // namespace halograph

int main(int argument_count, char** arguments) try {
  CLI::App app("Serves a road-sensor dataset on the loopback interface, and generates its shards on demand.");
  std::string action;
  std::filesystem::path directory;
  halograph::RoadSensorOptions options{.node_count = 300'000'000, .feature_count = 256};
  uint16_t port = 8080;
  app.option_defaults()->always_capture_default();
  app.add_option("action", action)->required()->check(CLI::IsMember({"index", "serve"}));
  app.add_option("directory", directory, "The index, made with the same --nodes, --features and --seed")
      ->required();
  app.add_option("--nodes", options.node_count)->check(CLI::Range(1U, halograph::kMaxNodeCount));
  app.add_option("--features", options.feature_count)->check(CLI::Range(2U, halograph::kMaxFeatureCount));
  app.add_option("--seed", options.seed);
  app.add_option("--port", port, "0 selects a free port");
  CLI11_PARSE(app, argument_count, arguments);
  const halograph::GeneratedShards shards(options);
  if (action == "index") {
    halograph::write_index(shards, directory);
  } else {
    halograph::serve_shards(shards, directory, port);
  }
} catch (const std::exception& error) {
  fmt::print(stderr, "shard_server: {}\n", error.what());
  return 1;
}
