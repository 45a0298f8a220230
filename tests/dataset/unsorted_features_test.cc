#include <fmt/ostream.h>
#include <gtest/gtest.h>

#include <fstream>

#include "common/files.h"
#include "dataset/prepare/prepare.h"

namespace halograph {
namespace {

// The statistics of so many nodes cover a sample. Here they decide a scaling and a replacement.
TEST(UnsortedFeaturesTest, AFeatureFileDoesNotDependOnTheOrderOfTheRows) {
  constexpr uint64_t kNodeCount = 150'000;
  const TemporaryDirectory directory;
  const std::filesystem::path& path = directory.get_path();
  std::ofstream(path / "edges.csv") << "source,target\n5,6\n";
  const auto compute_checksums = [&](uint64_t multiplier) {
    std::ofstream table(path / "nodes.csv");
    table << "id,flow,speed\n";
    for (uint64_t row = 0; row < kNodeCount; ++row) {
      const uint64_t node = row * multiplier % kNodeCount;
      fmt::print(table, "{},{}.5,{}\n", node, node * node % 1009,
                 node % 3 == 0 ? "" : std::to_string(node % 97));
    }
    table.close();
    PrepareOptions options{.input_path = path / "edges.csv",
                           .import_options = {.tables = {.nodes_file = path / "nodes.csv"}},
                           .output_directory = path / "dataset",
                           .min_feature_file_bytes = 0};
    const std::string checksum = prepare_dataset(options).info.checksum;
    options.input_path = std::exchange(options.output_directory, path / "derived");
    options.added_features_file = std::exchange(options.import_options.tables.nodes_file, {});
    return std::pair(checksum, prepare_dataset(options).info.checksum);
  };

  EXPECT_EQ(compute_checksums(/*multiplier=*/7919), compute_checksums(/*multiplier=*/1));
}

}  // namespace
}  // namespace halograph
