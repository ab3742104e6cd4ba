package io.lhstore.client.admin.survey;

import io.lhstore.client.UnavailableException;
import io.lhstore.protocol.table.Generations;
import io.lhstore.protocol.table.TablePages;
import io.lhstore.protocol.wire.Listing;
import io.lhstore.protocol.wire.NodeInfo;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Table;
import java.util.ArrayList;
import java.util.List;

/** The pieces of recoveries' long lists, which a client's table comes without. Each is fetched once. */
public final class FetchedListings {
    private final NodeLink link;
    private final List<Listing> fetched = new ArrayList<>();

    /** A rebuilt control group may give out a number again. */
    private int generation;

    public FetchedListings(NodeLink link) {
        this.link = link;
    }

    /** All that the view's plan counts on. */
    public synchronized List<Listing> of(ClusterView view) {
        if (generation != Generations.of(view.layout().version())) {
            generation = Generations.of(view.layout().version());
            fetched.clear();
        }
        int wanted = view.layout().recovery().getListings();
        UnavailableException failure =
                new UnavailableException("no node has given the list of transactions: run this again");
        for (NodeInfo node : view.nodes()) {
            try {
                fetch(node.getMember().getAddress(), wanted);
            } catch (UnavailableException e) {
                failure.addSuppressed(e);
            }
        }
        if (fetched.size() < wanted) {
            throw failure;
        }
        return List.copyOf(fetched);
    }

    /** As many as that node has. */
    private void fetch(String address, int wanted) {
        while (fetched.size() < wanted) {
            Request.Builder request = Request.newBuilder();
            request.getFetchTableBuilder().setPage(TablePages.LISTINGS + fetched.size());
            Table page = link.ask(address, request.build()).getTable();
            if (page.getListingsCount() == 0 || Generations.of(page.getVersion()) != generation) {
                return;
            }
            fetched.add(page.getListings(0));
        }
    }
}
