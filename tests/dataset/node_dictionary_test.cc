#include "dataset/import/node_dictionary.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "common/random.h"

namespace halograph {
namespace {

// So many keys include some with equal 32-bit hashes.
TEST(NodeDictionaryTest, FindsSortedIntegersThenTextsAndNoOtherKey) {
  constexpr size_t kKeyCount = 300'000;
  std::vector<int64_t> integers;
  std::vector<std::string> texts;
  NodeDictionary dictionary(/*has_text_ids=*/false);
  for (size_t index = 0; index < 2 * kKeyCount; ++index) {
    integers.push_back(static_cast<int64_t>(mix_bits(index)));
    texts.push_back("road/" + std::to_string(index));
  }
  for (size_t index = 0; index < kKeyCount; ++index) {
    ASSERT_TRUE(dictionary.add_key({integers[index]}) && dictionary.add_key({.text = texts[index]}));
    ASSERT_FALSE(dictionary.add_key({integers[index / 2]}) || dictionary.add_key({.text = texts[index / 2]}));
  }
  dictionary.finish_insertion();

  std::sort(integers.begin(), integers.begin() + kKeyCount);
  std::vector<NodeKey> keys;
  std::vector<InputNodeId> expected;
  for (size_t index = 0; index < 2 * kKeyCount; ++index) {
    keys.insert(keys.end(), {{integers[index]}, {.text = texts[index]}});
    expected.push_back(index < kKeyCount ? index : kUnknownNode);
    expected.push_back(index < kKeyCount ? kKeyCount + index : kUnknownNode);
  }
  std::vector<InputNodeId> nodes(keys.size());
  dictionary.find_nodes(keys, nodes);
  EXPECT_EQ(nodes, expected);
}

}  // namespace
}  // namespace halograph
