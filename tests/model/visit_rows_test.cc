// Rows of codes between the products and aggregations of a visit, against float64.
#include "model/visit_rows.h"

#include <gtest/gtest.h>

#include <cmath>
#include <numeric>

#include "common/random.h"
#include "model/strip_multiplier.h"
#include "model/subgraph_sums.h"
#include "tests/support/instruction_sets.h"

namespace halograph {
namespace {

constexpr uint32_t kRowCount = 128;

using GetValue = std::function<float(size_t row, size_t column)>;

// Uniform in [-1, 1].
GetValue make_random_values(uint64_t seed) {
  return [=](size_t row, size_t column) {
    return 2 * convert_to_unit_interval(hash_keys(seed, row, column)) - 1;
  };
}

float get_one(size_t /*row*/, size_t /*column*/) { return 1; }

// Every 16th row is a hub.
CsrMatrix make_random_edges(uint64_t seed, uint32_t row_count, uint32_t column_count, uint32_t max_degree,
                            uint32_t hub_degree) {
  CsrMatrix edges;
  for (uint32_t row = 0; row < row_count; ++row) {
    const uint32_t degree =
        row % 16 == 5 ? hub_degree : convert_to_index(hash_keys(seed, row), max_degree + 1);
    for (uint32_t index = 0; index < degree; ++index) {
      edges.columns.push_back(convert_to_index(hash_keys(seed, row, index), column_count));
    }
    edges.offsets.push_back(edges.columns.size());
  }
  return edges;
}

class VisitRowsTest : public testing::Test {
 protected:
  void SetUp() override {
    if (!has_integer_strips()) {
      GTEST_SKIP() << "the instruction set has no integer strips";
    }
  }

  // Codes of round(get_value * max_code), whose steps are 1.
  MeasuredRows make_codes(const GetValue& get_value, uint32_t row_count, uint32_t column_count,
                          float max_code) {
    Visit visit = visit_;
    visit.row_count = row_count;
    const RowOutput output = allow_codes(visit, allocate_output(visit, column_count));
    CodeRows& rows = *output.code_rows;
    std::fill_n(rows.steps, column_count, 1);
    std::fill_n(rows.maxima, column_count, 0);
    for (size_t index = 0; index < size_t{row_count} * column_count; ++index) {
      const size_t column = index % column_count;
      rows.codes[index] =
          static_cast<int16_t>(std::lrint(get_value(index / column_count, column) * max_code));
      rows.maxima[column] = std::max<int>(rows.maxima[column], std::abs(rows.codes[index]));
    }
    rows.is_valid = true;
    return get_rows(output);
  }

  struct Product {
    std::vector<float> values;
    std::vector<float> steps;  // empty if the product wrote no codes
  };

  // The inputs are rounded to the largest codes of `format`, and `key` affects only the output's rounding.
  Product multiply_inputs(StripFormat format, const GetValue& get_input, const GetValue& get_weight,
                          uint32_t depth, bool allows_codes, uint64_t key = 0, float bias = 0) {
    constexpr uint32_t kColumnCount = 64;
    const ArenaScope scope(scratch_);
    std::vector<float> weights(size_t{depth} * kColumnCount);
    for (size_t index = 0; index < weights.size(); ++index) {
      weights[get_weight_index(index % depth, index / depth, depth)] =
          get_weight(index % depth, index / depth);
    }
    StripWeights packed = {format,
                           depth,
                           kColumnCount,
                           scratch_.allocate_values<uint32_t>(weights.size()),
                           scratch_.allocate_zeros(kColumnCount),
                           scratch_.allocate_values<uint32_t>(weights.size()),
                           scratch_.allocate_zeros(kColumnCount),
                           scratch_.allocate_values<uint32_t>(size_t{2} * kColumnCount)};
    pack_weights(weights.data(), std::vector(depth, 1.0F).data(), 0, packed);
    auto* strips = scratch_.allocate_values<uint32_t>(size_t{kRowCount} * depth);
    StripOutputs tile = {.format = format};
    (format == StripFormat::kInt16 ? tile.int16_rows : tile.int8_rows) = strips;
    encode_strips(make_strip_source(make_codes(get_input, kRowCount, depth, kMaxInt16Code), depth,
                                    scratch_.allocate_zeros(depth), scratch_),
                  kRowCount, depth, tile);
    RowOutput output = allocate_output(visit_, kColumnCount);
    output = allows_codes ? allow_codes(visit_, output) : output;
    const std::vector<float> biases(kColumnCount, bias);
    StripMultiplier multiplier = format == StripFormat::kInt16
                                     ? StripMultiplier(visit_, packed, biases.data(), output)
                                     : StripMultiplier(visit_, packed, output, key);
    do {
      multiplier.multiply_tile(strips, {0, kRowCount}, {});
    } while (!multiplier.finish_rows());
    Product product;
    if (get_rows(output).has_codes()) {
      product.steps.assign(output.code_rows->steps, output.code_rows->steps + kColumnCount);
    }
    product.values.assign(decode_values(get_rows(output)), output.values + size_t{kRowCount} * kColumnCount);
    return product;
  }

  Arena scratch_;
  Visit visit_ = {.scratch = scratch_, .precision = Precision::kMixed, .row_count = kRowCount};
  ThreadPool pool_{1};
};

TEST_F(VisitRowsTest, TheCodesOfAProductAreWithinOneRoundingOfItsValues) {
  for (const StripFormat format : {StripFormat::kInt16, StripFormat::kInt8}) {
    for (const uint32_t depth : {32U, 64U, 96U, 1024U}) {
      const auto multiply = [&](bool allows_codes) {
        return multiply_inputs(format, make_random_values(1), make_random_values(2), depth, allows_codes);
      };
      const Product expected = multiply(false);
      const Product product = multiply(true);
      ASSERT_FALSE(product.steps.empty());
      for (size_t index = 0; index < product.values.size(); ++index) {
        ASSERT_NEAR(
            product.values[index], expected.values[index],
            product.steps[index % product.steps.size()] * (format == StripFormat::kInt8 ? 1.01 : 0.51));
      }
      run_on_each_instruction_set([&] {
        if (has_integer_strips()) {
          EXPECT_TRUE(multiply(true).values == product.values);
        }
      });
    }
  }
}

TEST_F(VisitRowsTest, AForwardProductWritesValuesIfCodesWouldSaturateOrItsBiasDominates) {
  constexpr StripFormat kFormat = StripFormat::kInt16;
  const Product aligned = multiply_inputs(kFormat, get_one, get_one, 64, /*allows_codes=*/true);
  EXPECT_TRUE(aligned.steps.empty());
  EXPECT_NEAR(aligned.values[0], 64.0 * kMaxInt16Code, 1e-3 * 64 * kMaxInt16Code);
  for (const float bias : {1e9F, NAN}) {
    EXPECT_TRUE(multiply_inputs(kFormat, make_random_values(1), make_random_values(2), 64, true, 0, bias)
                    .steps.empty());
  }
}

TEST_F(VisitRowsTest, NoCodeOfAGradientSaturatesAtTheExtremes) {
  for (const uint32_t depth : {32U, 256U, kMaxInt16Depth}) {
    const Product product =
        multiply_inputs(StripFormat::kInt8, get_one, get_one, depth, /*allows_codes=*/true);
    ASSERT_FALSE(product.steps.empty());
    EXPECT_NEAR(product.values[0], 1.0 * depth * kMaxInt8Code, 0.05 * depth * kMaxInt8Code);
  }
}

// The mean of n unbiased roundings has 1 / sqrt(n) of their error.
TEST_F(VisitRowsTest, TheRoundingOfAGradientAveragesOut) {
  constexpr int kDrawCount = 400;
  const auto multiply = [&](bool allows_codes, uint64_t key) {
    return multiply_inputs(StripFormat::kInt8, make_random_values(1), make_random_values(2), 32, allows_codes,
                           key);
  };
  const std::vector<float> expected = multiply(false, 0).values;
  std::vector<double> error_sums(expected.size());
  double squared_error_sum = 0;
  for (int draw = 0; draw < kDrawCount; ++draw) {
    const std::vector<float> values = multiply(true, hash_keys(draw)).values;
    for (size_t index = 0; index < values.size(); ++index) {
      error_sums[index] += values[index] - expected[index];
      squared_error_sum += std::pow(values[index] - expected[index], 2);
    }
  }
  EXPECT_NEAR(
      std::inner_product(error_sums.begin(), error_sums.end(), error_sums.begin(), 0.0) / squared_error_sum,
      1, 0.35);
}

TEST_F(VisitRowsTest, SumsOfGradientsAreExactWhetherOrNotTheyFitCodes) {
  constexpr uint32_t kOutputCount = 200;
  constexpr uint32_t kAddendCount = 72;
  const GetValue get_addend = make_random_values(3);
  for (const auto& [get_source, max_code, hub_degree, expects_codes] :
       {std::tuple<GetValue, float, uint32_t, bool>{make_random_values(4), 100, 30, true},
        {make_random_values(5), 100, 600, true},
        {make_random_values(6), 1500, 25, true},
        {get_one, kMaxInt16Code, 3, false},
        {get_one, 100, 700, false}}) {
    for (const uint32_t column_count : {32U, 96U}) {
      const CsrMatrix matrix = make_random_edges(7, kOutputCount, kRowCount, 24, hub_degree);
      const std::array blocks = {EdgeBlock{{0, kOutputCount}, {0, kRowCount}}};
      const SlicedEdges edges(matrix, blocks, /*has_cached_sources=*/true, pool_);
      std::vector<uint8_t> masks(size_t{kOutputCount} * column_count / kMaskColumnsPerByte);
      std::ranges::generate(masks, [count = 0]() mutable { return hash_keys(8, ++count); });
      std::vector<float> expected;
      for (size_t index = 0; index < size_t{kOutputCount} * column_count; ++index) {
        const size_t row = index / column_count;
        float sum = row < kAddendCount ? std::rint(get_addend(row, index % column_count) * 2000) : 0;
        for (EdgeIndex entry = matrix.offsets[row]; entry < matrix.offsets[row + 1]; ++entry) {
          sum += std::rint(get_source(matrix.columns[entry], index % column_count) * max_code);
        }
        expected.push_back((masks[index / 8] >> index % 8 & 1) != 0 ? 2 * sum : 0);
      }
      run_on_each_instruction_set([&] {
        if (!has_integer_strips()) {
          return;
        }
        Visit output_visit = visit_;
        output_visit.row_count = kOutputCount;
        RowOutput output = allow_codes(output_visit, allocate_output(output_visit, column_count));
        output.addend_row_count = kAddendCount;
        output.masks = masks.data();
        output.mask_scale = 2;
        aggregate_cached_rows(visit_,
                              {edges,
                               0,
                               make_codes(get_source, kRowCount, column_count, max_code),
                               {},
                               make_codes(get_addend, kAddendCount, column_count, 2000)},
                              output);
        EXPECT_EQ(get_rows(output).has_codes(), expects_codes) << "max_code=" << max_code;
        EXPECT_TRUE(std::equal(expected.begin(), expected.end(), decode_values(get_rows(output))));
      });
    }
  }
}

TEST_F(VisitRowsTest, MeansOfTheLargestCodesAreWithinOneCode) {
  constexpr uint32_t kOutputCount = 200;
  constexpr uint32_t kColumnCount = 64;
  const CsrMatrix matrix = make_random_edges(7, kOutputCount, kRowCount, 40, 600);
  const std::array blocks = {EdgeBlock{{0, kOutputCount}, {0, kRowCount}}};
  const SlicedEdges edges(matrix, blocks, /*has_cached_sources=*/true, pool_);
  const GetValue get_source = [](size_t row, size_t column) {
    return column % 3 == 0 ? 1 : std::abs(make_random_values(4)(row, column));
  };
  std::vector<float> scales(kOutputCount);
  for (uint32_t row = 0; row < kOutputCount; ++row) {
    scales[row] = 1 / static_cast<float>(std::max<EdgeIndex>(matrix.get_degree(row), 1));
  }
  run_on_each_instruction_set([&] {
    if (!has_integer_strips()) {
      return;
    }
    Visit output_visit = visit_;
    output_visit.row_count = kOutputCount;
    RowOutput output = allow_codes(output_visit, allocate_output(output_visit, kColumnCount));
    output.row_scales = scales.data();
    aggregate_cached_rows(visit_,
                          {edges, 0, make_codes(get_source, kRowCount, kColumnCount, kMaxInt16Code),
                           [](const float* /*steps*/) { return true; }},
                          output);
    ASSERT_TRUE(get_rows(output).has_codes());
    const float* means = decode_values(get_rows(output));
    for (size_t index = 0; index < size_t{kOutputCount} * kColumnCount; ++index) {
      const size_t row = index / kColumnCount;
      double sum = 0;
      for (EdgeIndex entry = matrix.offsets[row]; entry < matrix.offsets[row + 1]; ++entry) {
        sum += std::rint(get_source(matrix.columns[entry], index % kColumnCount) * kMaxInt16Code);
      }
      ASSERT_NEAR(means[index], sum * scales[row], 1 / SlicedEdges::kMeanFactor) << "index=" << index;
    }
  });
}

// Up to 8,191 sources, the indices are stored with a factor.
TEST_F(VisitRowsTest, BlocksOfEverySizeReadTheirSources) {
  constexpr uint32_t kOutputCount = 64;
  for (const uint32_t source_count : {8184U, 8192U, 20000U}) {
    const CsrMatrix matrix = make_random_edges(1, kOutputCount, source_count, 9, 200);
    const std::array blocks = {EdgeBlock{{0, kOutputCount}, {0, source_count}}};
    const SlicedEdges edges(matrix, blocks, /*has_cached_sources=*/true, pool_);
    for (const bool has_codes : {false, true}) {
      Visit visit = visit_;
      visit.row_count = source_count;
      MeasuredRows sources = make_codes(make_random_values(2), source_count, kCodeBlockWidth, 100);
      sources = has_codes ? sources : MeasuredRows{decode_values(sources)};
      const RowOutput output = allocate_output(visit, kCodeBlockWidth);
      aggregate_cached_rows(visit, {edges, 0, sources}, output);
      for (uint32_t row = 0; row < kOutputCount; ++row) {
        float expected = 0;
        for (EdgeIndex entry = matrix.offsets[row]; entry < matrix.offsets[row + 1]; ++entry) {
          expected += std::rint(make_random_values(2)(matrix.columns[entry], 3) * 100);
        }
        ASSERT_EQ(output.values[row * kCodeBlockWidth + 3], expected) << "source_count=" << source_count;
      }
    }
  }
}

// The product with one column of `values`.
std::vector<double> multiply_matrix(const CsrMatrix& matrix, std::span<const float> values) {
  std::vector<double> sums(matrix.get_row_count());
  for (uint32_t row = 0; row < matrix.get_row_count(); ++row) {
    for (EdgeIndex entry = matrix.offsets[row]; entry < matrix.offsets[row + 1]; ++entry) {
      sums[row] +=
          double{values[matrix.columns[entry]]} * (matrix.weights.empty() ? 1 : matrix.weights[entry]);
    }
  }
  return sums;
}

TEST(SubgraphSumsTest, TheFactorsHaveTheProductOfTheEdges) {
  constexpr uint32_t kSlotCount = 40;
  const std::vector<uint32_t> offsets = {0, 400, 400, 640, 1200};
  ThreadPool pool(2);
  for (uint64_t seed = 0; seed < 12; ++seed) {
    CsrMatrix edges = make_random_edges(seed, 100, offsets.back() + kSlotCount, 8, 300);
    // The weights of a row are absent, equal or random.
    for (uint32_t row = 0; row < edges.get_row_count() && seed % 3 > 0; ++row) {
      for (EdgeIndex index = 0; index < edges.get_degree(row); ++index) {
        edges.weights.push_back(make_random_values(seed)(row, seed % 3 == 1 ? 0 : index));
      }
    }
    std::vector<float> values(offsets.back() + kSlotCount);
    std::ranges::generate(values, [&, row = 0]() mutable { return make_random_values(9)(++row, 0); });
    const std::vector<double> expected = multiply_matrix(edges, values);
    const std::optional<SubgraphSums> sums = extract_subgraph_sums(edges, offsets, 80, pool);
    ASSERT_TRUE(sums.has_value());
    std::vector<float> messages;
    for (size_t list = 0; list + 1 < offsets.size(); ++list) {
      std::vector<float> sources(size_t{offsets[list + 1] - offsets[list] + 1} * kColumnAlignment);
      for (size_t row = offsets[list]; row < offsets[list + 1]; ++row) {
        sources[(row - offsets[list]) * kColumnAlignment] = values[row];
      }
      const RowRange rows = sums->rows.get_range(list);
      std::vector<float> output(size_t{rows.get_row_count()} * kColumnAlignment);
      sums->edges.multiply_block(list, sources.data(),
                                 {output.data(), kColumnAlignment, sums->row_scales.data() + rows.begin});
      for (size_t row = rows.begin; row < rows.end; ++row) {
        messages.push_back(output[(row - rows.begin) * kColumnAlignment] * sums->message_scales[row]);
      }
    }
    messages.insert(messages.end(), values.end() - kSlotCount, values.end());
    const std::vector<double> actual = multiply_matrix(edges, messages);
    for (size_t row = 0; row < expected.size(); ++row) {
      ASSERT_NEAR(actual[row], expected[row], 1e-4) << "seed=" << seed << " row=" << row;
    }
  }
}

TEST(SubgraphSumsTest, ManyDestinationsKeepTheirEdges) {
  CsrMatrix edges = make_random_edges(1, 400, 400, 8, 8);
  const LargeVector<uint32_t> columns = edges.columns;
  ThreadPool pool(1);
  EXPECT_FALSE(extract_subgraph_sums(edges, std::vector<uint32_t>{0, 200, 400}, 400, pool).has_value());
  EXPECT_TRUE(edges.columns == columns);
}

}  // namespace
}  // namespace halograph
