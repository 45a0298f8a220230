#include "kernels/rectified_product.h"

#include <gtest/gtest.h>

#include <vector>

#include "tests/kernels/test_matrices.h"
#include "tests/support/instruction_sets.h"

namespace halograph {
namespace {

constexpr ElementType kFloat32 = ElementType::kFloat32;

// Calls body(rows, other_width), where `rows` have no, some or only zeros beyond those of
// make_integer_matrix.
template <typename Body>
void run_on_each_rectified_shape(const Body& body) {
  run_on_each_instruction_set([&] {
    for (const auto& [row_count, width, other_width] :
         {std::array{1U, 1U, 1U}, {128U, 32U, 32U}, {33U, 48U, 64U}, {97U, 70U, 128U}, {64U, 16U, 176U}}) {
      for (const float density : {0.0F, 0.4F, 1.0F}) {
        SCOPED_TRACE(testing::Message() << "row_count=" << row_count << " density=" << density);
        const Matrix rows = make_integer_matrix(kFloat32, row_count, width, 1);
        const MatrixView values = rows.get_view().get_flattened();
        for (size_t index = 0; index < values.column_count; ++index) {
          if (convert_to_unit_interval(hash_keys(2, index)) >= density) {
            values.get_row(0)[index] = 0;
          }
        }
        body(rows.get_view(), other_width);
      }
    }
  });
}

struct PackedRows {
  explicit PackedRows(const MatrixView& rows)
      : words(get_packed_word_count(kFloat32, rows.row_count, rows.column_count)),
        matrix(pack_rows(rows, words)) {}

  std::vector<uint32_t> words;
  PackedMatrix matrix;
};

TEST(RectifiedProductTest, TransposedProductsEqualTheDenseOnes) {
  run_on_each_rectified_shape([](const MatrixView& rows, uint32_t other_width) {
    const auto make_sums = [&] { return make_integer_matrix(kFloat32, rows.column_count, other_width, 5); };
    const Matrix first_rows = make_integer_matrix(kFloat32, rows.row_count, other_width, 3);
    const Matrix second_rows = make_integer_matrix(kFloat32, rows.row_count, other_width, 4);
    const PackedRows left(rows);
    const PackedRows first(first_rows.get_view());
    const PackedRows second(second_rows.get_view());
    const std::array sums = {make_sums(), make_sums()};
    const std::array<TransposedTerm, 2> terms = {
        {{first.matrix, sums[0].get_view()}, {second.matrix, sums[1].get_view()}}};

    add_transposed_products(left.matrix, terms);

    for (const TransposedTerm& term : terms) {
      const Matrix expected = make_sums();
      add_transposed_product(left.matrix, term.right, expected.get_view());
      EXPECT_EQ(list_elements(term.sums), list_elements(expected.get_view()));
    }
  });
}

TEST(RectifiedProductTest, RowProductsEqualTheDenseOnes) {
  run_on_each_rectified_shape([](const MatrixView& rows, uint32_t other_width) {
    const Matrix dense_rows = make_integer_matrix(kFloat32, rows.row_count, rows.column_count, 3);
    const Matrix values = make_integer_matrix(kFloat32, rows.column_count, other_width, 4);
    PackedWeights weights(kFloat32, rows.column_count, other_width);
    weights.assign_values(values.get_view().get_row(0), values.get_view().stride, 1);
    const std::array<ProductTerm, 2> terms = {{{dense_rows.get_view(), &weights}, {rows, &weights}}};
    const ProductOptions options{.bias = values.get_view().get_row(0)};
    for (const size_t term_count : {1, 2}) {
      const Matrix output = make_integer_matrix(kFloat32, rows.row_count, other_width, 5);
      const Matrix expected(kFloat32, rows.row_count, other_width);

      multiply_rectified_rows(std::span(terms).last(term_count), output.get_view(), options);

      multiply_rows(std::span(terms).last(term_count), expected.get_view(), options);
      EXPECT_EQ(list_elements(output.get_view()), list_elements(expected.get_view()));
    }
  });
}

}  // namespace
}  // namespace halograph
