#include <fmt/format.h>
#include <gtest/gtest.h>

#include <array>
#include <fstream>

#include "common/files.h"
#include "dataset/prepare/prepare.h"

namespace halograph {
namespace {

// A run continues only on a dataset with its checksum. The expected ones are those of release 0.4.0.
class EdgeOrderTest : public testing::Test {
 protected:
  EdgeOrderTest() {
    constexpr std::array kOffsets = {"1e12", "0.000001", "-1e12"};
    std::ofstream edges(options_.input_path);
    edges << "source,target,offset\n";
    for (int row = 0; row < 3000; ++row) {
      edges << fmt::format("{},{},{}\n", row % 200, (row * row + row / 200) % 199,
                           row % 100 == 0 ? "" : kOffsets[row % 3]);
    }
  }

  void write_split_links(int reversed_period) const {
    constexpr std::array kSplits = {"train", "valid", "test"};
    std::ofstream edges(options_.input_path);
    edges << "source,target,split\n";
    for (int row = 0; row < 900; ++row) {
      const int shift = row % reversed_period == 0 ? 5 : 0;
      edges << fmt::format("{},{},{}\n", row + shift, row + 5 - shift, kSplits[row % 3]);
    }
  }

  void expect_checksum_only_with_earlier_rule(const std::string& checksum) {
    EXPECT_NE(prepare_dataset(options_).info.checksum, checksum);
    options_.depends_on_edge_order = true;
    EXPECT_EQ(prepare_dataset(options_).info.checksum, checksum);
  }

  TemporaryDirectory directory_;
  PrepareOptions options_{.input_path = directory_.get_path() / "edges.csv",
                          .output_directory = directory_.get_path() / "dataset",
                          .overwrites = true,
                          .ignores_node_sides = true,
                          .thread_count = 2};
};

TEST_F(EdgeOrderTest, DirectedLinksKeepTheirChecksum) {
  options_.import_options.is_link_prediction = true;
  EXPECT_EQ(prepare_dataset(options_).info.checksum, "0f4ffdf2c48b0e3ae9065180f76d10ed");
}

TEST_F(EdgeOrderTest, EarlierDirectionsOfUndirectedLinksCanBeRepeated) {
  options_.import_options.is_link_prediction = true;
  options_.is_undirected = true;
  expect_checksum_only_with_earlier_rule("dc12bf7c6887bc1a44160898c609eccf");
}

TEST_F(EdgeOrderTest, GivenDirectionsAreRepeatedOnlyWithoutAPattern) {
  options_.import_options.is_link_prediction = true;
  options_.is_undirected = true;
  write_split_links(/*reversed_period=*/2);
  expect_checksum_only_with_earlier_rule("9790e44943421994086cf98fbadeea8d");

  write_split_links(/*reversed_period=*/10);
  const std::string checksum = prepare_dataset(options_).info.checksum;
  options_.depends_on_edge_order = false;
  EXPECT_EQ(prepare_dataset(options_).info.checksum, checksum);
}

TEST_F(EdgeOrderTest, EarlierMeansOfEdgeFeaturesCanBeRepeated) {
  options_.import_options.tables.edge_feature_columns = {"offset"};
  expect_checksum_only_with_earlier_rule("04c0aede59febe9c29cbfeb0f45071cc");
}

}  // namespace
}  // namespace halograph
