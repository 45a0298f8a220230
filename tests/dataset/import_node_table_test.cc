#include "tests/dataset/import_fixture.h"

namespace halograph {
namespace {

using testing::ElementsAre;
using testing::IsNan;

class NodeTableImportTest : public ImportFixture {
 protected:
  NodeTableImportTest() { write_input("edges.csv", "900,7\n7,42\n"); }
};

TEST_F(NodeTableImportTest, ReadsFeaturesLabelsAndSplitsFromOneTable) {
  write_input(
      "nodes.csv",
      "Node ID,name,age,is_new,Class,split\n900,Ann,3,true,dog,TEST\n7,Bob,1,False,\"cat, big\",train\n"
      "5,Eve,0.5,0,,\n42,Joe,2,1,dog,val\n");
  import_files();
  EXPECT_EQ(read_text("node_ids.txt"), "5\n7\n42\n900\n");
  EXPECT_THAT(read_values("features.npy"), ElementsAre(0.5, 0, 1, 0, 2, 1, 3, 1));
  EXPECT_EQ(read_text("label_names.txt"), "cat, big\ndog\n");
  EXPECT_THAT(read_values("labels.npy"), ElementsAre(IsNan(), 0, 1, 1));
  EXPECT_THAT(read_values("train_index.npy"), ElementsAre(1));
  EXPECT_THAT(read_values("valid_index.npy"), ElementsAre(2));
  EXPECT_THAT(read_values("test_index.npy"), ElementsAre(3));
}

TEST_F(NodeTableImportTest, NeverMakesFeaturesOfMasksOrOfLabelsInAnotherFile) {
  write_input("features.csv", "id,f,label,train_mask,val_mask\n7,1,5,1,0\n42,2,5,0,1\n900,3,5,0,0\n");
  write_input("labels.csv", "42,TRUE\n7,false\n");
  import_files();
  EXPECT_THAT(read_values("features.npy"), ElementsAre(1, 2, 3));
  EXPECT_THAT(read_values("labels.npy"), ElementsAre(0, 1, IsNan()));
  EXPECT_EQ(read_text("label_names.txt"), "False\nTrue\n");
  EXPECT_THAT(read_values("valid_index.npy"), ElementsAre(1));
}

TEST_F(NodeTableImportTest, RefusesAFeatureWithTheNameOfTheLabelsInAnotherFile) {
  write_input("nodes.csv", "id,lanes,Speed\n7,1,50.5\n42,2,30\n900,3,80\n");
  write_input("labels.csv", "id,speed\n7,50.5\n42,30\n");
  expect_error("column \"Speed\" is a label and a feature");

  options_.feature_columns = {"lanes"};
  import_files();
  EXPECT_THAT(read_values("features.npy"), ElementsAre(1, 2, 3));
}

TEST_F(NodeTableImportTest, OneOfSeveralLabelsIsEnoughForASplit) {
  options_.label_columns = {"a", "b"};
  write_input("labels.csv", "id,a,b\n7,1,\n42,0,1\n900,,\n");
  write_input("train_nodes.txt", "7\n42\n");
  import_files();
  EXPECT_THAT(read_values("train_index.npy"), ElementsAre(0, 1));

  write_input("train_nodes.txt", "7\n900\n");
  expect_error("has no label");
}

TEST_F(NodeTableImportTest, ReadsYBesideXAsACoordinate) {
  write_input("nodes.csv", "id,x,y\n7,1,2\n42,3,4\n900,5,6\n");
  import_files();
  EXPECT_THAT(read_values("features.npy"), ElementsAre(1, 2, 3, 4, 5, 6));
  EXPECT_FALSE(has_output("labels.npy"));
}

TEST_F(NodeTableImportTest, SelectsColumnsByPatternAndPosition) {
  write_input("nodes.csv", "a,b,key,tag_x,tag_y\n1,2,7,0,1\n3,4,42,1,1\n5,6,900,1,0\n");
  options_ = {.id_column = "KEY", .feature_columns = {"2", "a"}, .label_columns = {"tag_*"}};
  import_files();
  EXPECT_THAT(read_values("features.npy"), ElementsAre(2, 1, 4, 3, 6, 5));
  EXPECT_THAT(read_values("labels.npy"), ElementsAre(0, 1, 1, 1, 1, 0));
  EXPECT_EQ(read_text("label_names.txt"), "tag_x\ntag_y\n");

  options_.feature_columns = {"1-4"};
  expect_error("column \"tag_x\" is a label and a feature");
  options_.feature_columns = {"c"};
  expect_error("no column matches \"c\"");
}

TEST_F(NodeTableImportTest, ReadsTheDefaultOutputOfPandas) {
  write_input("features.csv", ",0,1\n7,1,2\n42,3,4\n900,5,6\n");
  import_files();
  EXPECT_THAT(read_values("features.npy"), ElementsAre(1, 2, 3, 4, 5, 6));
}

TEST_F(NodeTableImportTest, ReadsTablesWithoutIds) {
  write_input("edges.csv", "0,2\n");
  write_input("features.csv", "0.5 1\n0.5 2\n0.5 3\n");
  write_input("labels.csv", "1\n0\n1\n");
  options_ = {.id_column = "none", .feature_id_column = "none"};
  import_files();
  EXPECT_THAT(read_values("features.npy"), ElementsAre(0.5, 1, 0.5, 2, 0.5, 3));
  EXPECT_THAT(read_values("labels.npy"), ElementsAre(1, 0, 1));

  write_input("labels.csv", "1\n\n1\n");
  expect_error("has 2 rows, expected one for each of the 3 nodes");
}

TEST_F(NodeTableImportTest, MergesSparseFeaturesAndRefusesContradictions) {
  const std::string text = "node_id,feature_id,value\n42,2,5\n7,0,1\n42,0,3\n900,1,4\n42,2,5\n";
  write_input("features.csv", text);
  import_files();
  EXPECT_THAT(read_values("features.npy"), ElementsAre(1, 0, 0, 3, 0, 5, 0, 4, 0));

  write_input("features.csv", text + "7,0,2\n");
  expect_error("line 7: feature 0 of this node is 2, but an earlier row gave 1");
  write_input("features.csv", text + "7,4000000000,2\n");
  expect_error("is not a feature index");
}

TEST_F(NodeTableImportTest, NamesTheLineAndTheCauseOfBadInput) {
  for (const auto& [text, message] : std::vector<std::pair<std::string, std::string>>{
           {"id,f\n7,1\n900,1\n", "edges.csv, line 2: \"42\" in column 2 is an unknown node ID"},
           {"id,f\n7,1\n42,inf\n900,1\n",
            R"(nodes.csv, line 3: "inf" in column "f" is missing or is not finite)"},
           {"id,note,f\n7,\"a\nb\",1\n42,c,x\n900,d,1\n", R"(line 4: "x" in column "f" is not a number)"},
           {"id;f\n7;1,5\n42;2,5\n900;3,5\n", R"(line 2: "1,5" in column "f" is not a number)"},
           {"id,f\n7,1\n42,1\n900,1\n7,1\n", "line 5: duplicate row for node ID \"7\""},
           {"id\n7\n42\n900\n42\n", "line 5: duplicate row for node ID \"42\""},
           {"id,new_id\n1,7\n", R"(columns "id", "new_id" are ambiguous)"},
           {"f,g\n7,1\n", "no column has node IDs"},
           {"id,label\n7,1\n42,one\n900,0\n", "line 3: the label \"one\" is not a number"},
           {"id,label\n7,EU\n42,NA\n900,EU\n", "line 3: the label \"NA\" may be a class or a missing value"},
           {"id,label\n7,spam\n42,Spam\n900,ham\n", "only in letter case"},
           {"id,label\n7,caf\u00e9\n42,cafe\u0301\n900,bar\n", "Unicode form"},
           {"id,label\n7,spam\n42,spam.\n900,ham\n", "a final period"},
           {"id;label\n7;1,5\n42;2,5\n900;3,5\n", "is not a number of the form"},
           {"id,label,split\n7,1,train\n42,,test\n900,0,\n",
            "line 3: node ID \"42\" is in the test split but has no"},
           {"id,label,split\n7,1,tran\n42,1,\n900,0,\n",
            "line 2: \"tran\" in column \"split\" is not a split"},
           {"id,label,split\n7,1,test\n42,1,\n900,0,\n", "have no train node"},
           {"id,label,train_mask,test_mask\n7,1,1,1\n", "overlaps the train split"},
       }) {
    write_input("nodes.csv", text);
    expect_error(message);
  }
}

TEST_F(NodeTableImportTest, OptionsResolveAmbiguousLabels) {
  write_input("labels.csv", "id,region\n7,EU\n42,NA\n900,unknown\n");
  options_ = {.missing_label = "unknown", .has_text_labels = true};
  import_files();
  EXPECT_EQ(read_text("label_names.txt"), "EU\nNA\n");
  EXPECT_THAT(read_values("labels.npy"), ElementsAre(0, 1, IsNan()));
}

TEST_F(NodeTableImportTest, RefusesLabelsKeyedByOtherIds) {
  write_input("labels.csv", "id,label\n1001,0\n1002,1\n7,0\n");
  expect_error("2 of its 3 node IDs are not in");
}

TEST_F(NodeTableImportTest, ReadsIdListsAndRefusesOverlap) {
  write_input("labels.csv", "7,0\n42,1\n900,1\n");
  write_input("train_ids.txt", "node\n900\n7\n");
  write_input("Test.TXT", "42\n");
  import_files();
  EXPECT_THAT(read_values("train_index.npy"), ElementsAre(0, 2));
  EXPECT_THAT(read_values("test_index.npy"), ElementsAre(1));

  write_input("Test.TXT", "42\n900\n");
  expect_error("line 2: node ID \"900\" is in the test split but also in the train split");
}

TEST_F(NodeTableImportTest, DoesNotTakeADamagedIdForTheHeaderOfAList) {
  write_input("labels.csv", "7,0\n42,1\n900,1\n");
  for (const std::string first_line : {"#REF!", "\uff17"}) {
    write_input("train.txt", first_line + "\n42\n900\n");
    expect_error("is an unknown node ID");
  }
}

TEST_F(NodeTableImportTest, SkipsUnknownEdgesOnRequest) {
  write_input("nodes.csv", "id\n7\n900\n");
  options_.skips_unknown_edges = true;
  import_files();
  EXPECT_THAT(read_values("edge_index.npy"), ElementsAre(1, 0));
}

TEST_F(NodeTableImportTest, RefusesTwoFilesOfOneRole) {
  options_.labels_file = write_input("edge_labels.csv", "7,0\n42,1\n");
  write_input("test_edges.csv", "7,900\n");
  expect_error("are ambiguous; select one with --edges");
}

}  // namespace
}  // namespace halograph
