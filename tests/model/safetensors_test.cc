#include <gmock/gmock.h>

#include <limits>

#include "model/export.h"
#include "tests/support/error_matchers.h"

namespace halograph {
namespace {

class SafetensorsTest : public testing::Test {
 protected:
  static Bytes make_file(const std::string& header, const std::vector<float>& values = {1, 2, 3}) {
    Bytes file;
    ByteWriter(file).write_value<uint64_t>(header.size());
    return file + header + Bytes(view_bytes(values));
  }

  // The data's order differs from that of the keys.
  static std::string make_header(const std::string& bias_entry) {
    return R"({"convs.0.lin_r.weight": {"dtype": "F32", "shape": [1, 1], "data_offsets": [0, 4]},
               "convs.0.lin_l.weight": {"dtype": "F32", "shape": [1, 1], "data_offsets": [4, 8]},
               "convs.0.lin_l.bias": )" +
           bias_entry + "}";
  }

  void expect_refusal(ByteView file, const std::string& text) const {
    EXPECT_THAT([&] { decode_safetensors(spec_, file); }, throws_error(ErrorCode::kInvalidArgument, text));
  }

  const std::string bias_entry_ = R"({"dtype": "F32", "shape": [1], "data_offsets": [8, 12]})";
  ModelSpec spec_{{.layers = 1}, 1, 1};
};

TEST_F(SafetensorsTest, RoundTripsAModelWithMoreThanTenLayers) {
  const ModelSpec spec{{.layers = 12, .hidden = 5}, 3, 2};
  const std::vector<float> weights = make_initial_weights(spec);
  EXPECT_EQ(decode_safetensors(spec, encode_safetensors(spec, weights)), weights);
  EXPECT_EQ(get_tensor_layouts(spec)[6].key, "convs.10.lin_l.bias");
}

TEST_F(SafetensorsTest, ReadsTensorsInAnyOrder) {
  EXPECT_THAT(decode_safetensors(spec_, make_file(make_header(bias_entry_))), testing::ElementsAre(3, 2, 1));
}

TEST_F(SafetensorsTest, ConvertsEveryFloatingPointType) {
  const auto read_bias = [&](std::string_view type_name, auto element) {
    Bytes file =
        make_file(make_header(fmt::format(R"({{"dtype": "{}", "shape": [1], "data_offsets": [8, {}]}})",
                                          type_name, 8 + sizeof(element))),
                  {1, 2});
    ByteWriter(file).write_value(element);
    return decode_safetensors(spec_, file).front();
  };
  EXPECT_EQ(read_bias("F16", uint16_t{0xbe00}), -1.5F);
  EXPECT_EQ(read_bias("F16", uint16_t{1}), 0x1p-24F);
  EXPECT_EQ(read_bias("BF16", uint16_t{0xbfc0}), -1.5F);
  EXPECT_EQ(read_bias("F64", 0.1), 0.1F);
  EXPECT_THAT([&] { read_bias("F16", uint16_t{0x7c00}); },
              throws_error(ErrorCode::kInvalidArgument, "not finite"));
  EXPECT_THAT([&] { read_bias("F64", 1e300); }, throws_error(ErrorCode::kInvalidArgument, "not finite"));
}

TEST_F(SafetensorsTest, RefusesEveryTruncation) {
  const Bytes file = make_file(make_header(bias_entry_));
  for (size_t size = 0; size < file.size(); ++size) {
    expect_refusal(ByteView(file).substr(0, size), "safetensors");
  }
}

TEST_F(SafetensorsTest, NamesAMalformedTensor) {
  for (const char* entry : {"7", "{}", R"({"dtype": "I32", "shape": [1], "data_offsets": [8, 12]})",
                            R"({"dtype": "F32", "shape": [2], "data_offsets": [4, 12]})",
                            R"({"dtype": "F32", "shape": [1], "data_offsets": [-4, 0]})",
                            R"({"dtype": "F32", "shape": [1], "data_offsets": [18446744073709551614, 2]})"}) {
    expect_refusal(make_file(make_header(entry)), "convs.0.lin_l.bias");
  }
  expect_refusal(make_file(make_header(bias_entry_), {1, 2, std::numeric_limits<float>::infinity()}),
                 "convs.0.lin_l.bias");
}

TEST_F(SafetensorsTest, RefusesOverlapsAndBytesOfNoTensor) {
  expect_refusal(make_file(make_header(R"({"dtype": "F32", "shape": [1], "data_offsets": [6, 10]})")),
                 "overlapping tensors between data offsets 6 and 8");
  expect_refusal(
      make_file(make_header(R"({"dtype": "F32", "shape": [1], "data_offsets": [12, 16]})"), {1, 2, 3, 4}),
      "bytes of no tensor between data offsets 8 and 12");
  expect_refusal(make_file(make_header(bias_entry_), {1, 2, 3, 4}),
                 "bytes of no tensor between data offsets 12 and 16");
}

TEST_F(SafetensorsTest, RefusesOtherTensorsAndOtherHeaders) {
  expect_refusal(make_file("{}"), "lacks the tensor 'convs.0.lin_l.bias'");
  expect_refusal(make_file(make_header(bias_entry_ + R"(, "extra": {})")), "'extra'");
  expect_refusal(make_file("not JSON"), "not valid JSON");
  expect_refusal(make_file(std::string(100'000, '[')), "nested");
}

}  // namespace
}  // namespace halograph
