#include "training/node_results.h"

#include <gtest/gtest.h>

#include "training.pb.h"

namespace halograph {
namespace {

const ModelSpec kResultSpec{
    {.output_scores = true, .output_embeddings = true}, /*feature_count=*/1, /*output_count=*/2};

TEST(NodeResultsTest, EqualsTheSerializationOfTheLibrary) {
  const std::vector<InputNodeId> node_ids = {7, 3};
  const NodeOutputs outputs{.scores = {0, 1, 5, 2}, .embeddings = LargeVector<float>(200, 0.5F)};
  proto::NodeResults expected;
  expected.set_input_node_ids(Bytes(view_bytes(node_ids)));
  expected.set_predictions(Bytes(view_bytes(std::vector<int32_t>{1, 0})));
  expected.set_scores(Bytes(view_bytes(outputs.scores)));
  expected.set_embeddings(Bytes(view_bytes(outputs.embeddings)));
  EXPECT_EQ(encode_node_results(kResultSpec, node_ids, outputs), expected.SerializeAsString());
  EXPECT_EQ(encode_node_results(kResultSpec, {}, {}), "");
}

TEST(NodeResultsTest, HoldsEmbeddingsOfMoreThanTwoGibibytes) {
  constexpr size_t kValueCount = (size_t{1} << 29) + 1;
  NodeOutputs outputs{.embeddings = LargeVector<float>(kValueCount)};
  outputs.embeddings.back() = 1;
  const Bytes message = encode_node_results(kResultSpec, {}, outputs);
  ByteReader reader(message, "results");
  EXPECT_EQ(reader.read_varint() / 8, proto::NodeResults::kEmbeddingsFieldNumber);
  EXPECT_TRUE(reader.read_sized() == view_bytes(outputs.embeddings));
  reader.expect_end();
}

}  // namespace
}  // namespace halograph
