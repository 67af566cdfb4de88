import java.util.Scanner;
import org.apache.hadoop.hive.metastore.HiveMetaStoreClient;
import org.apache.hadoop.hive.metastore.conf.MetastoreConf;

/** Prints the metadata location of each table that the standard input names. The argument is the metastore's HOST:PORT. */
class HiveTableLocator {
    public static void main(String[] arguments) throws Exception {
        var configuration = MetastoreConf.newMetastoreConf();
        configuration.set("metastore.thrift.uris", "thrift://" + arguments[0]);
        var client = new HiveMetaStoreClient(configuration);
        for (var input = new Scanner(System.in); input.hasNext(); ) {
            String[] names = input.next().split("\\.");
            System.out.println(client.getTable(names[0], names[1]).getParameters().get("metadata_location"));
        }
    }
}
