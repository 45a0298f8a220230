#include "kernels/gemm.h"

#include <gtest/gtest.h>

#include "tests/kernels/test_matrices.h"
#include "tests/support/error_matchers.h"
#include "tests/support/instruction_sets.h"

namespace halograph {
namespace {

struct Shape {
  uint32_t row_count;
  uint32_t input_count;
  uint32_t output_count;
};

template <typename Body>
void run_on_each_shape(const Body& body) {
  run_on_each_instruction_set([&] {
    for (const ElementType type : kElementTypes) {
      for (const Shape& shape : {Shape{1, 1, 1}, {8, 32, 32}, {14, 16, 48}, {127, 100, 47}, {23, 33, 130}}) {
        SCOPED_TRACE(testing::Message() << static_cast<int>(type) << " " << shape.row_count);
        body(type, shape);
      }
    }
  });
}

TEST(GemmTest, AddsTermsOfEitherTypeToTheBiasAndTheOutput) {
  run_on_each_shape([](ElementType type, const Shape& shape) {
    const Matrix first = make_integer_matrix(ElementType::kFloat32, shape.row_count, shape.input_count, 1);
    const Matrix second = make_integer_matrix(ElementType::kBfloat16, shape.row_count, shape.input_count, 2);
    const Matrix values =
        make_integer_matrix(ElementType::kFloat32, shape.output_count, shape.input_count, 3);
    const Matrix bias = make_integer_matrix(ElementType::kFloat32, 1, shape.output_count, 4);
    const Matrix output = make_integer_matrix(ElementType::kFloat32, shape.row_count, shape.output_count, 5);
    PackedWeights weights(type, shape.input_count, shape.output_count);
    weights.assign_values(values.get_view().get_row(0), 1, values.get_view().stride);

    const std::array<ProductTerm, 2> terms = {{{first.get_view(), &weights}, {second.get_view(), &weights}}};
    multiply_rows(terms, output.get_view(), {.bias = bias.get_view().get_row(0), .accumulate = true});

    for (uint32_t row = 0; row < shape.row_count; ++row) {
      for (uint32_t column = 0; column < output.get_view().column_count; ++column) {
        float expected = draw_small_integer(4, 0, column) + draw_small_integer(5, row, column);
        for (uint32_t inner = 0; inner < shape.input_count; ++inner) {
          expected += (draw_small_integer(1, row, inner) + draw_small_integer(2, row, inner)) *
                      draw_small_integer(3, column, inner);
        }
        ASSERT_EQ(get_element(output.get_view(), row, column), column < shape.output_count ? expected : 0);
      }
    }
  });
}

TEST(GemmTest, AddsTheInputToItsProduct) {
  run_on_each_shape([](ElementType type, const Shape& shape) {
    const uint32_t width = shape.input_count;
    const Matrix input = make_integer_matrix(type, shape.row_count, width, 1);
    const Matrix values = make_integer_matrix(ElementType::kFloat32, width, width, 2);
    const Matrix output = make_integer_matrix(ElementType::kFloat32, shape.row_count, width, 3);
    PackedWeights weights(type, width, width);
    weights.assign_values(values.get_view().get_row(0), 1, values.get_view().stride);

    multiply_rows(input.get_view(), weights, output.get_view(), {.adds_input = true});

    for (uint32_t row = 0; row < shape.row_count; ++row) {
      for (uint32_t column = 0; column < width; ++column) {
        float expected = draw_small_integer(1, row, column);
        for (uint32_t inner = 0; inner < width; ++inner) {
          expected += draw_small_integer(1, row, inner) * draw_small_integer(2, column, inner);
        }
        ASSERT_EQ(get_element(output.get_view(), row, column), expected);
      }
    }
  });
}

TEST(GemmTest, AddsTheTransposedProduct) {
  run_on_each_shape([](ElementType type, const Shape& shape) {
    const Matrix left = make_integer_matrix(type, shape.row_count, shape.input_count, 1);
    const Matrix right = make_integer_matrix(type, shape.row_count, shape.output_count, 2);
    const Matrix sums = make_integer_matrix(ElementType::kFloat32, pad_column_count(shape.input_count),
                                            shape.output_count, 3);
    std::vector<uint32_t> left_buffer(get_packed_word_count(type, shape.row_count, shape.input_count));
    std::vector<uint32_t> right_buffer(get_packed_word_count(type, shape.row_count, shape.output_count));

    add_transposed_product(pack_rows(left.get_view(), left_buffer), pack_rows(right.get_view(), right_buffer),
                           sums.get_view());

    for (uint32_t row = 0; row < shape.input_count; ++row) {
      for (uint32_t column = 0; column < shape.output_count; ++column) {
        float expected = draw_small_integer(3, row, column);
        for (uint32_t inner = 0; inner < shape.row_count; ++inner) {
          expected += draw_small_integer(1, inner, row) * draw_small_integer(2, inner, column);
        }
        ASSERT_EQ(get_element(sums.get_view(), row, column), expected);
      }
    }
  });
}

TEST(GemmTest, RefusesMismatchedShapes) {
  const Matrix rows = make_integer_matrix(ElementType::kFloat32, 4, 16, 1);
  EXPECT_THAT(
      [&] { multiply_rows(rows.get_view(), PackedWeights(ElementType::kFloat32, 32, 16), rows.get_view()); },
      throws_error(ErrorCode::kInternal, "multiply_rows"));
}

}  // namespace
}  // namespace halograph
