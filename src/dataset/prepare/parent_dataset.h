// The dataset that another is derived from.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "common/large_vector.h"
#include "dataset/external/workspace.h"
#include "dataset/format.h"

namespace halograph {

// In input order.
struct ParentNodes {
  LargeVector<GlobalNodeId> global_ids;
  LargeVector<Split> splits;
};

class ParentDataset {
 public:
  explicit ParentDataset(const std::filesystem::path& directory);

  const std::filesystem::path& get_directory() const { return directory_; }
  const Dataset& get_dataset() const { return *dataset_; }
  const DatasetInfo& get_info() const { return dataset_->get_info(); }
  const DatasetManifest& get_manifest() const { return manifest_; }

  // Reports one unit of progress per node.
  ParentNodes read_nodes(Workspace& workspace) const;

  // Writes labels.npy and label_names.txt of the NumPy layout. Reports two units of progress per node.
  void export_labels(const std::filesystem::path& directory, Workspace& workspace) const;

  // Writes the edges as edge_label_index.npy and, if `has_features`, edge_label_features.npy. `global_ids` is
  // by input node. Reports one unit of progress per edge.
  void export_pairs(std::span<const GlobalNodeId> global_ids, bool has_features,
                    const std::filesystem::path& directory, ProgressMeter& progress) const;

  // Copies the file `name` to `path`, as a reflink where the file system has them. With a hard link, a write
  // to either dataset would damage both.
  void copy_file(const std::string& name, const std::filesystem::path& path, ProgressMeter& progress) const;

  // Returns false if the file system allows no hard link at `path`.
  bool try_link_file(const std::string& name, const std::filesystem::path& path) const;

 private:
  // Calls visit_shard(first_node, targets, thread_index) in parallel.
  void scan_targets(Workspace& workspace,
                    const std::function<void(GlobalNodeId, const ShardData&, int)>& visit_shard) const;

  std::filesystem::path directory_;
  DatasetManifest manifest_;
  std::unique_ptr<Dataset> dataset_;
};

// The 32-bit words of the targets of all nodes of `shards`, and the header of labels.npy for `row_count`
// nodes.
ByteView view_targets(const ShardData& shards);
Bytes format_labels_header(const DatasetInfo& info, uint64_t row_count);

}  // namespace halograph
