#include "exchange/row_codec.h"

#include <gtest/gtest.h>

#include <cmath>
#include <limits>

#include "common/random.h"
#include "kernels/instruction_set.h"
#include "kernels/rows.h"
#include "tests/support/error_matchers.h"
#include "tests/support/instruction_sets.h"

namespace halograph {
namespace {

// One row at its sender and at its receiver.
class CodedRow {
 public:
  explicit CodedRow(RowFormat format)
      : format_(format), reference_(format.get_stored_bytes()), cache_(format.get_stored_bytes()) {}

  // Returns the scale and the wire bytes.
  Bytes send_values(std::vector<float> values) {
    std::vector<std::byte> wire(format_.get_wire_bytes());
    ScaleCode scale = 0;
    encode_rows(format_, {{0, 1}, values.data(), values.size()}, std::array{SlotEntry{0, 0}},
                {reference_.data(), 0, wire.data(), &scale});
    decode_rows(format_, wire.data(), &scale, 1, cache_.data());
    EXPECT_EQ(reference_, cache_);
    return fmt::format("{}{}", scale, view_bytes(wire));
  }

  std::vector<float> read_cache() {
    const auto stride = static_cast<uint32_t>(format_.get_stride());
    std::vector<float> values(stride);
    copy_rows({cache_.data(), format_.get_stored_type(), 1, stride, stride},
              view_matrix(values.data(), 1, stride));
    return values;
  }

 private:
  RowFormat format_;
  std::vector<std::byte> reference_;
  std::vector<std::byte> cache_;
};

std::vector<float> make_values(RowFormat format, uint64_t seed, float magnitude) {
  std::vector<float> values(format.get_stride());
  for (uint32_t column = 0; column < format.width; ++column) {
    values[column] = magnitude * (2 * convert_to_unit_interval(hash_keys(seed, column)) - 1);
  }
  return values;
}

class RowCodecTest : public testing::TestWithParam<std::tuple<uint32_t, uint32_t>> {
 protected:
  void TearDown() override { limit_instruction_set(InstructionSet::kAvx512Bf16); }

  const RowFormat format_ = {std::get<0>(GetParam()), std::get<1>(GetParam())};
};

TEST_P(RowCodecTest, ErrorOfOneFrameIsBoundedAtEveryMagnitude) {
  const std::map<uint32_t, float> tolerances = {{4, 0.09F}, {8, 0.009F}, {16, 0.004F}, {32, 0}};
  for (const float magnitude : {1e-20F, 1e-7F, 1.0F, 3e4F, 1e30F}) {
    const std::vector<float> values = make_values(format_, 1, magnitude);
    CodedRow row(format_);
    row.send_values(values);
    EXPECT_THAT(row.read_cache(),
                testing::Pointwise(testing::FloatNear(magnitude * tolerances.at(format_.wire_bits)), values));
  }
}

TEST_P(RowCodecTest, LaterFramesCorrectTheQuantizationError) {
  CodedRow row(format_);
  for (uint64_t seed = 0; seed < 1000; ++seed) {
    row.send_values(make_values(format_, seed, 1));
  }
  const std::vector<float> values = make_values(format_, 1000, 1);
  for (int frame = 0; frame < 3; ++frame) {
    row.send_values(values);
  }
  const std::vector<float> cached = row.read_cache();
  EXPECT_THAT(cached, testing::Pointwise(testing::FloatNear(0x1p-8F), values));
  EXPECT_THAT(std::span(cached).subspan(format_.width), testing::Each(0.0F));
}

TEST_P(RowCodecTest, NonFiniteValueArrivesAsNonFinite) {
  const float all_ones_nan = std::bit_cast<float>(0x7fffffffU);
  for (const float value : {std::numeric_limits<float>::infinity(), -all_ones_nan, all_ones_nan}) {
    std::vector<float> values = make_values(format_, 1, 1);
    values[format_.width - 1] = value;
    CodedRow row(format_);
    row.send_values(values);
    EXPECT_FALSE(std::isfinite(row.read_cache()[format_.width - 1]));
  }
}

TEST_P(RowCodecTest, EveryInstructionSetGivesTheSameBits) {
  std::vector<Bytes> transcripts;
  for (const InstructionSet limit : {InstructionSet::kPortable, InstructionSet::kAvx2,
                                     InstructionSet::kAvx512, InstructionSet::kAvx512Bf16}) {
    limit_instruction_set(limit);
    CodedRow row(format_);
    Bytes& transcript = transcripts.emplace_back();
    for (int frame = 0; frame < 600; ++frame) {
      transcript += row.send_values(make_values(format_, frame, std::ldexp(1.0F, 100 - frame % 250)));
      transcript += view_bytes(row.read_cache());
    }
    EXPECT_TRUE(transcript == transcripts.front()) << format_instruction_set(limit);
  }
}

INSTANTIATE_TEST_SUITE_P(Formats, RowCodecTest,
                         testing::Combine(testing::Values(1, 32, 100), testing::Values(4, 8, 16, 32)));

size_t check_scales_round_trip(const std::vector<ScaleCode>& scales) {
  Bytes bytes;
  write_scales(scales, bytes);
  ByteReader reader(bytes, "scales");
  std::vector<ScaleCode> decoded(scales.size());
  read_scales(reader, decoded);
  EXPECT_EQ(decoded, scales);
  EXPECT_EQ(reader.get_remaining_size(), 0);
  return bytes.size();
}

TEST(ScaleTest, TakesOneByteWithin63OctavesAndTwoBeyond) {
  EXPECT_EQ(check_scales_round_trip({0, 0}), 3);
  EXPECT_EQ(check_scales_round_trip({1020}), 2);
  for (ScaleCode minimum = 140; minimum < 700; ++minimum) {
    const auto add_octaves = [&](int count) { return static_cast<ScaleCode>(minimum + 4 * count); };
    EXPECT_EQ(check_scales_round_trip({minimum, 0, add_octaves(62)}), 4);
    EXPECT_EQ(check_scales_round_trip({minimum, 0, add_octaves(64)}), 7);
    check_scales_round_trip({minimum, add_octaves(63)});
  }
}

TEST(SlotRowsTest, AddsOnlyToTheElementsInTheMask) {
  const std::vector<float> stored(32, 2);
  const std::array<uint8_t, 4> mask = {0xff, 0xff, 0xfe, 0x7f};
  std::vector<float> expected(32, 1);
  std::fill(expected.begin() + 17, expected.end() - 1, 5);
  run_on_each_instruction_set([&] {
    std::vector<float> values(32, 1);

    add_slot_rows(view_matrix(stored.data(), 2, 16), std::array{SlotEntry{8, 0}, SlotEntry{8, 1}},
                  {{7, 9}, values.data(), 16}, mask.data());

    EXPECT_EQ(values, expected);
  });
}

}  // namespace
}  // namespace halograph
